# Three ways in which readings never reached the archive

**Found by.** Independent checks, on real processes.

## A patient question stopped all archiving

**How it showed.** A question with a day's patience waited for a gauge that was cut off. The air was idle, but a healthy gauge's log wrapped, and a second question waited as long.

**Cause.** Only the first unfinished question was served, and the archive only if there was none.

**Fix.** A question has the air only while a source that it lacks is within reach, and it has learnt something in the last minute. Otherwise the next one goes on, and after the last the archive. Where two want one source, the earlier has it.

**Test.** `tests/stories/test_archive.py::test_a_question_that_waits_for_a_dead_gauge_holds_up_neither_the_next_nor_the_archive`

**Cost.** Up to eight questions hold their readings in memory, where one did. To put a waiting one aside would save that, but it would have to be read again, on the loop, whenever a source returned.

## A cloudburst wrapped a log between two fetches, with no alarm

**Cause.** The time for which a log surely lasts left out the table's `burst`.

**Fix.** It is in, for admission and for `mesh.log_wrapping`. Such a table is fetched in equal parts of `--every`, and priced so. To refuse the schedule instead would have left those that are already set to lose their storms, and refused the default for a gauge that bursts twentyfold.

**Tests.** `test_a_log_that_may_burst_is_fetched_before_that_can_wrap_it` and the two after it, in the same file.

**Cost.** More fetches for such a table. The alarm comes as early in dry weather, since the base cannot know what a gauge that is away is doing.

**Tried first.** To refuse a step in which a burst could wrap a log. That left those of the last release open to the loss. A step's readings are now fetched ahead, and wait in the store until it ends.

## Another step skipped what the last had yet to fetch

**How it showed.** `archive set` with another `--step`, or none, left up to six hours in neither folder, at 100% home.

**Cause.** The new folder began now.

**Fix.** It begins at the oldest moment that the old one lacked, as far as the logs reach.

**Test.** `test_another_step_begins_with_what_the_last_had_yet_to_fetch`

**Cost.** If a station is away, both folders have the others' readings since it left.
