# A restore paged an acknowledged flood again, and dropped the acknowledgement

**How it showed.** An alarm was acknowledged, the disk was lost, and an earlier backup restored. The alarm came back
acknowledged. It then escalated, and was unanswered once more, in two ways:

- Its flood had been extreme, and had eased before the acknowledgement. The peak's windows were reported again.
- Its gauge was cut off during the restore, and a new window of the same flood came before the lost ones.

**Found by.** An independent check, on real processes.

**Cause.** The judge has a short path for a window that only continues an open alarm's flood. That did not ask whether
a lost store had told the match, so the peak's second window was news that was worse than what had been answered.
The test of this had a peak of one window, which takes the long path.

And an alarm that had come back was tied to its flood only once a told match had come again.

**Fix.** On the short path too, a match that was told is no news. If the window of such an alarm's last match is unknown
when it comes again, it gets the alarm's page, as a match that has been taken back does.

To give the page to the new window would have been simpler. But a calm that is learnt later would then have left a
second flood with no page of its own.

**Tests.** In `tests/serve/test_lost_alarms.py`: `test_so_does_one_that_was_answered_when_a_long_peak_was_over`,
`test_an_answered_alarm_asks_nobody_again_if_its_lost_windows_come_late`, and for the second flood
`test_but_it_does_if_they_show_a_worse_flood_or_another`.

**Cost.** One read of the state for each window that continues a flood, and a look at each open alarm for each new window.
