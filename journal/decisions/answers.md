# Answering any query at the base

**Problem.** DuckDB can answer every query, so the hand-written join could go. But `tarrow` has 40 listings of pairs and
8,421 windows, and the base must not become the slow part of a run. We answered those same windows, from the readings
that the base held (245 on average), in each way. The sandbox's figures are scaled up from samples of the windows.

| | seconds for all the windows |
|---|---|
| DuckDB in the sandbox, each window | 123 |
| DuckDB in the base's process, loading each span's readings once for all its queries | 36 |
| DuckDB in the sandbox, only the 1,272 windows that have a match | 21 |
| the numpy join | 0.23 |

DuckDB's cost is nearly all fixed, at 4 to 14 ms a query. The whole simulation takes about 95 s on the same busy machine.

**Chosen.** The numpy join, which the proofs need anyway, answers a listing that only picks columns from a pair of tables.
Its rows are made again on demand. A test holds it to DuckDB's rows and types. Everything else goes to DuckDB, and its
answer is stored with the report: partial results are not kept, and a later DuckDB must not change a published row. Run side by
side, `tarrow` took 94 s with this and 99 s at `80551f9`.

**Provisional rows.** One dead gauge must not put every total in doubt.

| option | why not |
|---|---|
| all rows, while anyone is excluded | useless on 900 nodes, where someone always is |
| try the lowest and highest readings, and see which rows change | proves nothing for `BETWEEN` or `count`, and needs readings that the dead node's partners kept at home |
| ask `nodes` which keys a node can meet | chosen: one query for each use of a table, once |

With one random node left out, in four windows of each summary in `hydrology`, `flags`, `totals` and `spread`, 293 rows were firm
and 57 provisional. Twenty of those are the top five gauges, since `LIMIT` puts every row in doubt.

**The base's budget is counted, not timed**, so that a seed gives the same admissions on any machine. The rates that turn
counts into seconds were measured with every reading passing its filters.

| work | measured | assumed |
|---|---|---|
| the numpy join, with `DISTINCT` | 65 million pairs a second | 30 million |
| DuckDB, joining on distance or on equality | 10 to 40 million tries a second | 20 million |
| DuckDB, joining on an inequality, with a cheap aggregate | 140 to 190 million tries a second | the same |
| sending readings to the sandbox, and grouping them | 1.2 million readings a second | 1.4 million: 1.5 to send them, and 20 as above |

At first we counted the combinations that a join keeps, at 2 million a second, as measured on 900 nodes. The swarm then
refused three-table queries on 35 to 50 nodes. Over four maps and eight shapes of query, joins on distance kept anything from
0.9 to 27 million a second, so no rate would do. DuckDB joins on `x` alone and then tests the distance, so its time goes on
the whole strip from north to south. Admission now counts that strip.

| three tables, every reading passing | first estimate | now | took |
|---|---|---|---|
| 35 nodes, 5 minutes | 2.5 s | 0.6 s | 0.3 s |
| 51 nodes, 5 minutes | 1.8 s | 0.5 s | 0.5 s |
| 49 nodes, 5 minutes | 3.4 s | 0.5 s | 0.2 s |
| `compound_flood` on `tarrow` with 90 river gauges | 0.2 s | 0.3 s | 0.3 s |

The last is the dearest of the `hydrology` queries on that map. Since answers are worked out
[beside the loop](beside-the-loop.md), a window may cost 5 s instead of 1. The self-join that killed the base is put at
9.4 s, and refused. A cheap join on an inequality is still refused at a seventh of the size that could be answered.

**Lookup tables** have versions, and a change replaces each query that reads the table. Changing a table in place would have
needed a second way to tell nodes of new thresholds, and a record of which window saw which. Replacement already has both.
