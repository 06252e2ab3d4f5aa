# A roll call ended while its answers were queued, and suspected hundreds of living nodes

**How it showed.** After wide damage, the base suspected up to 800 nodes that had a route. It then planned round them, probed them and called the roll again, all through the same narrow way.

**Found by.** The audit of `fc189c9`, in trials 120, 940003 and 940012.

**Cause.** Each source answered with a fact of its own, many with their readings. Those facts give way to evidence, and waves take the air from them. The call ended by the clock.

**Fix.** In a call for damage, a source says only `Present`. Relays merge those into one set, which goes with the next detour whatever else is queued.
While many are silent and detours or large batches keep coming, the call goes on for up to 30 s more, and then suspects nobody.

**Test.** `tests/stories/test_causes.py::test_a_roll_call_through_one_poor_link_makes_no_window_late`, and those of
brief calls and queued answers in `tests/base/health/test_roll_call.py` and `tests/node/test_detours.py`.

**Cost.** Protocol: a new fact, and one more bit in a roll call. Such a call does not refresh what the base knows of the weather. In busy air, the verdict on a district
that is really cut off comes up to 30 s later. The first battery lasts 536 days on `tarrow`, 299 on `gusty` and 175 on `scatter`. Without this, `gusty` had 297 and `scatter` 176.

**Tried and failed.** The longer wait alone: with seed 2, that story still had 46 living nodes suspected and two late windows, and with the sets it has none.
A call can still end while the only link is silent for seconds: in that story it then suspects up to 138 nodes, though no window is late. Reports then say [`late`](reachable-called-unreachable.md).
