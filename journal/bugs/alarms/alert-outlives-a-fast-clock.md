# An alert did not end if the base's clock was ahead of Alertmanager's

**How it showed.** Only by reading. The test runs the base 5 s ahead of a real Alertmanager, but cannot run on the old code.

**Found by.** Reading Alertmanager's `Alert.Merge`.

**Cause.** Of two ends that are both to come, it keeps the later, which was a day off.

**Fix.** An end is dated a minute ago.

**Test.** `tests/serve/test_callouts.py`: `test_a_long_alarm_ends_at_once_even_if_the_bases_clock_is_ahead`.

**Cost.** None. Clocks must still agree within a minute.

**Tried and failed.** Nothing.
