# Readings that had reached the base were only in its memory until the next report

**How it showed.** The only query had a window of 15 minutes. A gauge sent its readings in every round, and was then destroyed. After one SIGKILL of the base, the window had none of its 57 rows.
Even with no fault of the base, a question about those minutes had none of them, and named the gauge.

**Found by.** An independent tester of the core.

**Cause.** Evidence was committed only together with a report. What a crash took was to be asked for again, which fails once the source is gone. Every earlier check had a short window running, and so a report in every round.

**Fix.** A round that ends no window commits its evidence by itself. So a crash can take only what has come since the last round.

**Test.** `test_readings_that_wait_for_a_long_window_outlive_their_source_and_a_crash_of_the_base` in `tests/stories/test_base_disk.py`. The tester's script now gives 57 rows, and a complete answer.

**Cost.** One more commit in such a round, if it brought anything. A base that restarts knows more, which changes the air: [trial 12055](../lateness/trial-12055.md) went from 4 late reports to 16, and 940012, in the same commit, from 53 to 1.

**Tried and failed.** Nothing. To commit each frame before it is acknowledged was not tried: the loop would wait for the disk many times in every wave.
