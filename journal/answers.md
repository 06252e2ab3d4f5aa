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
| DuckDB, joining on distance | 1.6 to 2.1 million pairs a second | 2 million |
| sending readings to the sandbox, and grouping them | 1.2 million readings a second | 0.9 million: 1.5 to send them, and 2 as above |

The dearest query of any scenario is put at under 0.1 s. The self-join that killed the base is put at 9.4 s, and refused.

**Not solved.** A query that overruns holds up the base's loop for up to 3 s, once, before it is suspended. Answering
beside the loop would end that, at the price of reports that are pending.

**Lookup tables** have versions, and a change replaces each query that reads the table. Changing a table in place would have
needed a second way to tell nodes of new thresholds, and a record of which window saw which. Replacement already has both.
