# A subquery in an outer join's condition gave wrong rows

**How it showed.** `a RIGHT JOIN b ON ... AND a.mm > (SELECT ...) JOIN c ON b.zone <= c.zone` failed inside DuckDB in every window. That was the known issue `subquery-in-an-outer-join-fails`, and was taken to be only a failure, and only of `RIGHT` and `FULL`.
Both were wrong. With columns of one type, the same shape gives **other rows, with no error.** So do `LEFT`, `SEMI` and `ANTI`. Of 384 small queries, 60 had wrong rows.

**Found by.** Holding each query against the same one with its subquery's value written out. The random queries of the tests could not show it, since their reference is DuckDB too.

**Cause.** DuckDB 2.0.1 adds a column for the subquery, and gives the next join a projection map that drops it. Only the hash join obeys that map. So the next join must have an `ON` with no equality, as a join by distance has. A comma, or an equality, is safe.

| option | |
|---|---|
| refuse the shape | most such queries are right, and those that run would stay wrong |
| switch an optimizer off | none helps, nor do all: it is the binder |
| write the next condition as `IS TRUE`, or as a `CASE` | still wrong |
| put the subquery's conjunct in an `EXISTS` | no wrong rows, but 139 of 450 fail |
| put the whole condition in one | right, but no longer a hash join |
| **put `ANTI JOIN (SELECT 1 WHERE false) ON true` between the two** | all 450 right. It adds no column, and takes no row. Chosen |

**Fix.** `query/sandbox/outer_joins.py`, for all that the sandbox runs. `meshjoin verify` does the same in its own rewriting. Remove both once the test passes without them on a later DuckDB.

**Test.** `tests/query/sandbox/test_range_joins.py`, against rows that are worked out with no subquery.

**Cost.** Only such a query is rewritten. Reports that were published stay as they are.
