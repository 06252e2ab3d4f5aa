# An exported column held one text's rain and another's position

**How it showed.** A text with `sum(mm) AS node_x` was replaced by one with no such column. In an export of both, `node_x` held the rain of the first text's windows, and the gauge's x in the second's.

**Found by.** An independent check of [the fix that made a name one column](replaced-text-empties-its-exported-column.md), which caused it. No release had it.

**Cause.** The columns that an export derives (`X_utc`, `X_name` and positions) were named for each text by itself, and then merged by name with the texts' own.

**Fix.** The own columns of all texts are named first, and the derived ones take names that are still free. The two kinds are never merged. The manual said that the user's column gives way to these, which it never did, and now says what happens.

**Test.** `tests/serve/test_export_names.py::test_a_derived_column_gives_way_to_that_of_any_text`.

**Cost.** None.

**Tried and failed.** Nothing.
