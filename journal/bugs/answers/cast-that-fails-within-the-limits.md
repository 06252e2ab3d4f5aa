# A cast that fails within a column's limits was admitted

**How it showed.** `CAST(mm AS TINYINT)` was admitted for a gauge whose `limits` say that it reads up to 200. Its windows would fail in just the storm that it was for.

**Found by.** An independent reading of the limit `rare-cast-is-admitted`, whose proof was that admission cannot know which readings will come.

**Cause.** Casts were tried only on the extremes of `history/`. Tables have had `limits` since, and nothing here read them.

**Fix.** They are tried at each end that all of a table's columns state. The limit stands for a column with no `limits`, and for a cast of a total or a time.

**Test.** `tests/stories/test_rare_casts.py::test_a_cast_that_fails_within_a_columns_limits_is_refused`.

**Cost.** Two more trial windows, for a text with a cast.
