# A node that was enrolled but not yet installed kept queries out

**How it showed.** A gauge was added, and the answer said that all queries fit. A query was paused and could not be resumed: the new node would need several times the energy of its like.

**Found by.** An independent check of [judging a change of the fleet](fleet-change-skips-admission.md). The release refused it too.

**Cause.** The planner takes a link that only the map speaks for as a last resort, at 25 tries a frame. The search for queries that no longer fit put the data sheet's quality in its place. Admission and previews did not.

**Fix.** All three use one mesh, from `planner/newcomers.py`. The map stands in for nodes that were added or moved and have sent no hello, but only on the ways toward the base of those that have no other. So a replaced relay is priced as a relay, while one that is still in its box relieves nobody. A fleet that has never changed has no such nodes, and is judged as before.

**Test.** `tests/base/test_newcomers.py`. Its last test passes without the fix too: it guards against counting on a relay that is not there.

**Cost.** While such a node is unheard, each judgement takes two more searches of the graph, which was not timed. A query that no longer fits stays named until the relay added for it has been heard. An original node that has never been heard now weighs in `unfit` as it does in admission. A preview's days and prices still go by the planner's links, so they may be too gloomy until then.

**Tried and failed.** Nothing was run and rejected. To give admission the earlier rule, the map for every link of every unheard node, was rejected on reading: it would count on relays that are dead or not installed.
