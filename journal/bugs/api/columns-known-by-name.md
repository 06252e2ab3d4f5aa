# Times and places of rows were guessed from the names of columns

**How it showed.** With `SELECT r.node AS gauge, s.*` the gauges were missing from `/matches`, the map and GeoJSON. With
`ts // 60000 AS ts` in a subquery, `ts_utc` was a false time.

**Found by.** An independent tester of the clients and connectors.

**Cause.** With any star in the select list the names of the answer decided, and otherwise the name of the outermost
column.

**Fix.** `query/sql/lineage.py` follows each column to its table, through stars, joins, subqueries and unions. What it
cannot follow gets no time and no place.

**Test.** `tests/query/answers/test_lineage.py`

**Cost.** A `node` or `ts` that comes out of `COLUMNS(...)`, a PIVOT, a recursive query or a subquery's arithmetic no
longer gets a place or a time. Nor does a lookup table's own `ts`.

**Tried and failed.** Nothing.

**Independent check.** A column lost its place through `arg_max`, `coalesce` and the like, which our dialect keeps as plain calls, and beside two unnamed columns of a
`UNION ALL BY NAME`. So did one that `USING` takes from a list of `VALUES`. All are mended, and among the test's cases.
