# With the next season's date entered, `--start-empty` reported nothing until then

**How it showed.** No report and no warning came in ten minutes.

**Found by.** An independent check of [an earlier fix](next-season-stops-the-planner.md), on real processes.

**Cause.** Only the store knew that a season was running, so an empty one took that date for the first.

**Fix.** A store that is known to be old takes the running season to have begun at `start`.

**Test.** `test_a_base_that_starts_empty_does_not_wait_for_the_next_season`

**Cost.** Until the date, batteries count as new at `start`. If the mesh has never run, its windows name every source.
