# The rain day `09:00-09:00` was read as a time at UTC-9

**How it showed.** Daily totals were stamped 18:00.

**Found by.** An independent check of the clients and connectors.

**Cause.** Spans were known only by giving a station more than two offsets.

**Fix.** If a station's lines, taken as spans, would not overlap, the import stops unless `--zone` has that offset. A time with a `T` or with seconds is still taken as ISO has it.

**Test.** `tests/scenario/test_import_doubts.py::test_spans_that_recur_each_day_are_not_taken_for_zones`

**Cost.** Daily lines such as `2026-07-01 00:00-05:00` need `--zone`.
