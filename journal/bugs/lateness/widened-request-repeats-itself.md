# After many reboots, a source was asked for the same readings until the deadline

**How it showed.** A gauge rebooted eleven times in a window of 1,350 s. The first report left out 450 s of its sound readings, though it had been reachable for ten minutes. It answered the same request once a second for that whole minute.

**Found by.** Seed 25 of [the drawn combinations](../../decisions/combinations.md).

**Cause.** A source that sends no batches is asked up to the latest round, to save a second trip. Its answer begins with the newest, and was cut before it reached what was lacking. So the request never changed.

**Fix.** Once a source has answered the same request twice, it is asked only for what is lacking, for the rest of that round.

**Test.** `tests/stories/test_subtotals.py::test_readings_from_before_many_reboots_are_in_the_first_report`

**Cost.** None. Two answers in each round are still wasted.

**Tried and failed.** Nothing.
