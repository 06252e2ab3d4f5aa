# A new change of the fleet was confirmed as a repeat, and not made

**How it showed.** Gauge 3 was retired, and later gauge 1 was moved. A change that retired 3 again and moved 1 back got 200, and 1 stayed. So did adding a node that had been retired. Neither was released.

**Found by.** An independent check of the operator's tools.

**Cause.** [The rule for repeats](repeated-fleet-change-is-refused.md) compared effects on the fleet of that time, when the move back would have done nothing.

**Fix.** Steps are no repeat if a node that they would have left alone then has moved since, or if a node that they add has been retired since.

**Test.** `tests/serve/test_fleet_repeats.py`, the last two.

**Cost.** A true repeat with a move to where a node then was is done again, like a change of moves alone.
