# After an upgrade, evidence for a text's old plan vouched for its new one

**How it showed.** `SELECT sum(mm) FROM rain alias WHERE mm > 8` ran as totals in the mesh, and after an upgrade as a filter. A window that was open across the upgrade was revised to `complete` with 114.6. The truth was 343.8.

**Found by.** An independent check of [the fix](name-with-two-meanings.md) that changed that plan.

**Cause.** A stored text is planned anew at each start, but what the batches vouch for was stored under the query's id and the block's place alone. So the old totals said that two gauges held nothing back, while the answer was worked out from readings that never came. Any change of a plan does this, even one that a crash of the sandbox causes within one version.

**Fix.** A block's key now holds a digest of the block (`planner/placement.py`). Evidence for any other block is never found, so the readings are fetched. What an earlier version stored with no digest counts if the query still has as many blocks, of the same kinds. A plan that the mesh still runs needed nothing: it serves only a block whose very fragment it holds. Two more things hung on the plan:

- The rows of a plain listing of pairs are not stored, so its reports could not be read once the text was planned as another kind. Such rows are now made again by DuckDB, from the same readings.
- A crash of the sandbox was taken for DuckDB's "no" when it was asked what an interval or a subquery means. Planning now fails, as it does for a crash while the whole text is checked.

**Test.** `tests/base/evidence/test_replanning.py`

**Cost.** The keys in stored evidence are longer. The schema and the air are the same. The open windows of a text whose plan has changed are proved again from the nodes' logs.
A revision then names the sources whose logs no longer hold the window, and a summary leaves them out.

**Tried and failed.** To let evidence with no digest vouch for nothing. An independent check showed that this is far worse. One dead gauge keeps every later window open, so an upgrade fetched every log, and replaced the published totals of older windows with NULL, for good.

**Left open at first** (`upgrade-keeps-an-old-error`). If a version with no digests gave a text other conditions, in a block of the same kind, its evidence still counts. That is so for the rare SQL that it answered wrongly: the windows that are open across the upgrade can keep that error.
Not tried: to compare each block with the stored plan of the mesh, once, at the first start, and keep the verdict.

**Mended, by what had not been tried.** The store's migration sets the mesh's plan aside if any evidence lacks digests. At its next start the base compiles each block as the evidence says that it ran, and looks for that very fragment in the old plan (`base/evidence/upgrade.py`).
What matches is stored again under the block's present key, in one commit, and the old keys vouch for nothing. So the code that judged old evidence at every load has gone. It could not be a plain migration, since it takes the planner and the deployment.
The plan must be set aside first: it only grows, so after one start it would hold the new fragments too, and approve of everything.

The fear was that everyday texts compile differently now, and would be voided. On stores that `fc189c9` wrote, none was:

| store | blocks | batches' entries, kept of all | took |
|---|---|---|---|
| the fixture in `tests/upgrade` | 5 | 219 of 219 | 0.9 s |
| `hydrology` | 18 | 22,824 of 22,824 | 2.0 s |
| `totals` | 2 | 308 of 308 | 0.8 s |
| `creek` | 5 | 1,125 of 1,125 | 0.6 s |
| `crosscheck` | 3 | 462 of 462 | 0.6 s |
| `flags` | 4 | 616 of 616 | 0.8 s |

`test_nor_for_one_with_other_conditions` now passes, for a sum and a listing. Its set-up gained the plan that a real old store has.

**What it cannot see.** The plan does not say which query a fragment ran for. So old evidence still counts if another query ran the very fragment that this text has now, or shipped the whole table.
A store that `26dd028` has already resumed has the new fragments in its plan, and gains nothing. A fragment that was dropped when the plan outgrew the flash is not found, so those open windows are fetched again.

**The first two of those are mended too.** A text that was planned wrongly left its own fragment in the plan, and no stored text compiles to that today. So if the plan has such a stray, no old evidence is kept, and the open
windows are fetched from the logs. That may cost the innocent queries of such a store time, or a stated gap, and not a right answer. The stores of `hydrology`, `totals`, `creek` and `flags` have no stray, and kept every entry as above.
A plan from before a wipe has strays, and so has one with a query that was refused after the survey. To pass unseen, a text's wrong fragment and its right one would each have to be another query's. An independent check built such a store, with three texts, and got the wrong answer: that stays open.
`test_nor_if_the_mesh_also_ran_the_right_fragment_for_another_query_or_release` fails without this.

**Mended at its root, by trusting none of it.** No test of the old plan can be sound, as it does not say whose each fragment was. To refuse fragments that two texts share would have closed the three-text case,
and left two texts that were each planned as the other. So evidence with no digest now vouches for nothing, the open windows are proved again from the logs, and `base/evidence/upgrade.py` has gone, with 40 lines of the compiler.
The readings that the base holds still count, since they do not depend on a plan.

That is what failed above, because revisions replaced published totals with NULL where the logs had moved on. The migration now notes the latest report. A summary up to that one is not revised
by an answer that has lost a source for good, nor by one that only lacks more sources. It stays as it was published: incomplete, and never called complete on the old evidence.
The price is one fetch of the open windows at an upgrade from `fc189c9`, and that such a summary gets no revision if its missing source returns after the others' logs have wrapped.
`test_what_a_version_with_no_digests_stored_is_proved_again` has the three texts.

So the three-text case that "stays open" above is closed. A later reading listed it as `old-evidence-passes-for-another-plan`. That test was run again, and holds.
