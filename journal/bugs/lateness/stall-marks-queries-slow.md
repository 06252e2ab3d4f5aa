# A stall of the base set healthy queries aside as slow

**How it showed.** By reading. An answer that was under way while the base stood still for 5 s counted as an overrun, so the query's next window waited behind all the real overruns.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Answers were timed by the wall clock.

**Fix.** They are timed by the processor: their thread's own time, and their sandbox's.

**Test.** `tests/base/results/test_workers.py::test_a_lane_is_set_aside_for_the_processor_time_that_it_took_and_not_for_a_stall`

**Cost.** None.
