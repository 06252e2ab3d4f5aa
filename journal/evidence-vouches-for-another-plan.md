# After an upgrade, evidence for a text's old plan vouched for its new one

**How it showed.** `SELECT sum(mm) FROM rain alias WHERE mm > 8` ran as totals in the mesh, and after an upgrade as a filter. A window that was open across the upgrade was revised to `complete` with 114.6. The truth was 343.8.

**Found by.** An independent check of [the fix](name-with-two-meanings.md) that changed that plan.

**Cause.** A stored text is planned anew at each start, but what the batches vouch for was stored under the query's id and the block's place alone. So the old totals said that two gauges held nothing back, while the answer was worked out from readings that never came. Any change of a plan does this, even one that a crash of the sandbox causes within one version.

**Fix.** A block's key now holds a digest of the block (`planner/placement.py`). Evidence for any other block, or with no digest, is never found, so the readings are fetched. A plan that the mesh still runs needed nothing: it serves only a block whose very fragment it holds. Two more things hung on the plan:

- The rows of a plain listing of pairs are not stored, so its reports could not be read once the text was planned as another kind. Such rows are now made again by DuckDB, from the same readings.
- A crash of the sandbox was taken for DuckDB's "no" when it was asked what an interval or a subquery means. Planning now fails, as it does for a crash while the whole text is checked.

**Test.** `tests/base/evidence/test_replanning.py`

**Cost.** The keys in stored evidence are longer. The schema and the air are the same. At the first start on a store with no digests, every window that is running or still incomplete is proved again from the nodes' logs, for every query. A first report may then name sources as `late`, and the revision of an old window names those whose logs no longer hold it. With 28 nodes and four queries, two of them over 30 minutes, all 49 first reports after such a start were complete, and the run took 7% more radio energy.

**Tried and failed.** Nothing.
