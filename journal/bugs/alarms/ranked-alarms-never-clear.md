# A harmless table left ranked alarms open for good

**How it showed.** With an alarm on each catchment's wettest gauge, another gauge's threshold was changed as the rain ended. 5 of 25 alarms stayed open under `QUALIFY`, and all 25 under `arg_max`.

**Found by.** An independent check of [an earlier fix](missing-threshold-clears-a-flood.md), which caused it. The stall was found by reading.

**Cause.** Where all gauges get the same made-up flood, only the winner of the tie matches. Only 20 places got a flood of their own, and only under some spellings. Even so, 58 trials of half a second could fall in one turn of the loop.

**Fix.** Whatever the spelling, all places in alarm are flooded together, and then any that is left is flooded alone. All rules share eight trials in a turn. A place whose trial must wait is unknown meanwhile. They are counted, not timed, so that a simulation repeats.

**Test.** `tests/base/test_made_up_floods.py`: the last two.

**Cost.** Trials can still hold a turn up for 4 s. After a change, an all-clear can come a window later for each eight that are needed.
