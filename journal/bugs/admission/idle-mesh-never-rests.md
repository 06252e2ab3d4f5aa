# A mesh with no query went on mending its tree, or pleading for one

**How it showed.** [Drawn workload](../../checks/drawn-workloads.md) 9082 runs no query, and drained at a rate of 118 days for an hour.

**Found by.** It was left open by [the rations](spells-feed-on-their-own-news.md).

**Cause.** The base's ration binds only on poor links, and it went by nodes' reports of bursts. In a small, silent mesh nobody hears a neighbour again soon enough to report one, though the survey had shown them.
And while a base does rest, every node with no parent pleaded each two minutes, unless it knew of poor links itself.

**Fix.** Wearing air counts as poor links, however it was found. While no query runs, a surveyed node's pleas go on slowing, to one in 32 minutes. A plan with a query ends that.

| days with no query: in the first hour; in the second | before | with the base's part | with both |
|---|---|---|---|
| 9082 | 118; 279 | 192; 251 | 204; 245 |
| 9100 | 182; 168 | the same | 227; 203 |
| 9136 | 222; 210 | the same | 241; 241 |
| 9008 | 220; 242 | the same | 253; 258 |
| 10079 | 198; 211 | the same | 200; 218 |
| 10122 | 175; 180 | the same | 173; 176 |

**Test.** `tests/stories/test_idle_mesh.py::test_the_base_rests_though_only_the_survey_has_shown_the_bursts`, and `tests/node/test_pleas.py`.

**Cost.** An idle mesh's tree stays unfinished for longer.

**Still open** (`spells-feed-on-their-own-news`). Over their first 16 minutes 9082 counts 153 days, and 9136 with its queries and its retirement still falls short. Before this fix, its hottest node spent nearly all in the three minutes after the warm-up, on hellos, pleas and its first orders.
And 10122 stays near the limit for two hours, which was not traced.
