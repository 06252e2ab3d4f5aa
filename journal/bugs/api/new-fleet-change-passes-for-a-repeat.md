# A new change of the fleet was confirmed as a repeat, and not made

**How it showed.** Gauge 3 was retired, and later gauge 1 was moved. A change that retired 3 again and moved 1 back got 200, and 1 stayed. So did adding a node that had been retired. Neither was released.

**Found by.** An independent check of the operator's tools.

**Cause.** [The rule for repeats](repeated-fleet-change-is-refused.md) compared effects on the fleet of that time, when the move back would have done nothing.

**Fix.** A change that adds or retires something is committed with a digest of its steps, and only those very steps are its repeat. If a node that they add has been retired since, they are refused.
The first attempt still went by effects, and excepted nodes that the earlier change had left alone. An independent check got past that with a node that it had added.

**Test.** `tests/serve/test_fleet_repeats.py`, the last three.

**Cost.** Some 20 bytes of state for each such change. One that a restore has lost is judged step by step if it is repeated.
