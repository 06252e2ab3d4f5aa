# An export rounded an integer to a double

**How it showed.** Where a later text made its column a double, 9007199254740993 came out as 9007199254740992.

**Found by.** An independent check of the clients and connectors.

**Cause.** The common type was chosen from the types alone.

**Fix.** The exact values of such a column are read first. If a double would change one, the column is text.

**Test.** `tests/serve/test_export_edges.py::test_a_column_of_integers_and_doubles_is_text_only_if_a_double_would_change_one`

**Cost.** The windows of such a text are read twice, the first time before the download's turn. This was not timed.

**Rejected.** Text for every such column: a sum that becomes an average is usual, and would no longer be a number.
