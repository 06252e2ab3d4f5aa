# A total that lacked a sample or two gave the all-clear

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** A gauge stopped 20 s before a minute ended. That minute's total fell short, and the alarm cleared in a flood.

**Found by.** An independent check, on real processes.

**Cause.** A lapse counted by its length, so that a sensor which skips now and then would keep no alarm open. But length says nothing of harm: ten dry samples change no total, and one wet one does.

**Fix.** A [skip](../../decisions/lapses.md#skips) counts at any length, if a reading beside it adds to the total. An independent check showed that the first form missed a NULL sample, and totals such as `count_if` and `fsum`.

**Test.** `tests/stories/test_skips.py`, and `test_a_window_that_lacks_only_its_last_two_samples_gives_no_all_clear` in `test_lapses.py`.

**Cost.** About 5 bytes on each link, for each pane with a skip. On 60 `ragged` nodes with seed 5, a rolling total and a rolling count of a join went from 486 days to 485, and an average of the soil from 523 to 522.
An alarm on a total may clear up to two windows' length later. The swarm's model allows just that delay, and one for a sensor that has skipped in every window since.

## What is left

`skipping-sensor-clears-a-flood`. The first form counted every skip. But a river's flow or a drizzle is never zero, and at 2% no day is free of a skip, so such an alarm would never clear, and would hide the next flood.
So a sensor that was skipping when the alarm was raised is believed after two windows' length. If it skips more from then on, and those samples decide the total, the alarm clears.
And in a table with a `burst`, a sample that was due in a window's last half period may only be late, so that one window passes. The default `clear_after` covers that.
[Comparing how many samples each window lacks](sensor-that-skips-more-clears-a-flood.md) has narrowed that. It cannot end it: the same number of skips can fall on the cloudbursts or between them, and no survivor can tell which.
