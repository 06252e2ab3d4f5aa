# A station that measured only a part of a flood was excused

**How it showed.** It was NULL when the alarm was raised, measured for a while, and was NULL again when the others fell quiet. The alarm cleared.

**Found by.** Reading what [the earlier fix](null-at-the-raising-clears-a-flood.md) left, and then a test.

**Cause.** Only the windows of the raising and of the last match were asked whether the station lacked the column.

**Fix.** While a rule has an alarm, the store keeps the last window in which each spot that has lacked a column had a value in it. That is committed with the report, so no restart, retention or order of revisions changes it. A spot with a value since the raising is not excused.

| option | |
|---|---|
| read back every finding since the raising | a flood of three days has 8,640, to be read on the loop |
| carry it from each finding to the next | a revision of an outage's windows would not reach the newest |
| take any window that told of no NULL for a measured one | a dormant probe tells of none, so its alarm would never clear. The test fails with this form |
| keep the latest window with proof of a value | chosen |

Proof is a reading, a band, or a time for which the source has spoken and told of no NULL in a column that the mesh reads.

**Test.** `tests/stories/test_lapses.py`: `test_nor_is_one_that_measured_for_a_while`, and the two after it.

**Cost.** One small write for each window, while such a station measures during an alarm. Tables with no nullable column cost nothing, and no frame changes.
A station whose values never reach the base, as when its log is lost, is still excused: no survivor can tell it from one that had none. So is one that failed its own predicate meanwhile, if only the base reads that column.
