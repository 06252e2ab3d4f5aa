# An export had no row for the time that a drop had cost

**How it showed.** A query of long windows was dropped, and submitted again at once with short ones. The time between them had no `unreported` row.

**Found by.** An independent check, as a lead.

**Cause.** A text accounted only for windows that ended before its successor's first did.

**Fix.** It also accounts for the window that reaches its successor's first start.

**Test.** `tests/serve/test_export_edges.py::test_a_dropped_window_is_unreported_though_shorter_ones_have_begun_before_its_end`

**Cost.** None.
