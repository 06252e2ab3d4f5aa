# A season's date that was entered ahead of time stopped planning and repair until then

**How it showed.** With `commissioned` set to tomorrow, two joins on 60 healthy nodes named 20 to 40 of them in every window, for good. The mesh sent 14 times the frames.

**Found by.** An independent check of the operator's tools, on real processes.

**Cause.** [An earlier fix](../store/new-commissioning-date-drops-windows.md) kept only the first warm-up. Every other reader of the date took the mesh for one that awaits its survey: the roll call, the planner, the batteries and the alarms for silent nodes.

**Fix.** A date that has not come is not in force. The store notes the running season's, and the base goes by that. When the new one comes, the process begins again, as one that was deposed does. To change the settings under a running base would have left copies of the old ones behind.

**Test.** `tests/service/test_new_season.py`, the last two.

**Cost.** One restart of the base on that date.

**Independent check.** The first version crashed every standby, which asks for that date before it has started. No test with standbys had been run on it.
