# A restore paged an acknowledged flood again, and dropped the acknowledgement

**How it showed.** A cloudburst was paged as extreme, eased to an advisory, and was acknowledged. The disk was lost, and
an earlier backup restored. The alarm came back acknowledged. When the lost windows were reported again it escalated to
extreme, and was unanswered once more.

**Found by.** An independent check, on real processes.

**Cause.** The judge has a short path for a window that only continues an open alarm's flood. That did not ask whether
a lost store had told the match, so the peak's second window was news that was worse than what had been answered.
The test of this had a peak of one window, which takes the long path.

**Fix.** On the short path too, a match that was told is no news.

**Test.** `tests/serve/test_lost_alarms.py::test_so_does_one_that_was_answered_when_a_long_peak_was_over`

**Cost.** One read of the state for each window that continues a flood.
