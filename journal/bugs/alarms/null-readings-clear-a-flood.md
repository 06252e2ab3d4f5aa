# A measure that turned NULL gave the all-clear

**How it showed.** A probe's saturation turned NULL for good in a flood, while its temperature went on. The alarm cleared.

**Found by.** An independent check, on real processes.

**Cause.** A reading counted as a sample, whatever was NULL in it. NULL fails every predicate, so the source looked dry.

**Fix.** A column can have [lapses](../../decisions/lapses.md#columns) of its own. One in a column that decides the rows keeps an alarm unknown, unless the source lacked that column all through the window that raised it.

**Test.** `tests/stories/test_lapses.py`: `test_a_measure_that_turns_null_gives_no_all_clear_but_one_that_always_was_does`.

**Cost.** About 5 bytes with each batch of a source whose column has failed. `status` and `mesh.dead_sensor` still go by whole readings.

The first form excused every column of a station that lacked any one. An independent check showed that, and it now goes by column (`test_a_column_that_a_station_never_had_excuses_no_other`).

It also [stopped telling after a wipe](wiped-node-hides-a-null-measure.md).
