# A table of polygons that no query could read was confirmed

**How it showed.** With positions of four numbers, or `true` for a number, every window of the queries that read the
table failed.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The check of a position was looser than the library that later parses it.

**Fix.** A position is two or three finite numbers. See also [table-poisons-queries.md](table-poisons-queries.md).

**Test.** `tests/scenario/test_lookups.py::test_polygons_that_no_query_could_read_are_refused`

**Cost.** A file with measures (XYZM) must be exported without them.

**Independent check.** Read for NaN, infinity, very long numbers and empty rings, which are all refused. Nothing was found.
