# In air that loses over half of all frames in spells, a mesh that runs no query was empty in three weeks

**How it showed.** With 55% loss in spells of 8 s, the hottest of 43 nodes drew 6 to 8 mW, though every query had been refused.

**Found by.** The author, while mending [the judgement in such air](spells-pass-for-a-fault.md).

**Cause.** A link then works both ways a fifth of the time, and a spell often outlasts the 7 s for which it is tried. Each failure is reported by a detour, which meets more failures and spells, and those are reported too. Orders that mend the tree, and roll calls, add to it.

**Fix.** With no query, no deadline rests on any of that, so both sides ration it: nodes by their battery's gauge (`node/ration.py`), and the base by what its dispatches and roll calls are expected to cost (`base/repair/rest.py`).
A ration binds only after the warm-up, on links that have proved poor. A node that holds no plan is never rationed, as it cannot tell that no query runs.

| days, on 43 nodes with 14 kJ | before | after |
|---|---|---|
| 55% loss in spells of 8 s, over 2 minutes | 20 | 252 to 421, on ten seeds |
| the same over 40 minutes before, and 150 after | 28 | 289 |
| 40% in spells of 15 s, over an hour | 29 | 286 |
| 30% in spells of 8 s | 54 | 374 |
| 15% in spells of 3 s | 419 | 419 |

Those are from before a ration also bound on links that are too poor to show spells. With 70, 80 and 90% loss, where much of the mesh is never commissioned, that took the first hour from about 50 days to between 129 and 298.
In three of those four runs the hottest radio then settled at 0.2 to 0.45 mW, of 0.57 allowed. In the fourth the base took over half an hour to find its links poor.

**Independent check.** All those figures are from a base that was allowed one dispatch in 90 s, whatever it cost. With small batteries and slow radios that was too much: drawn workloads 9008, 9109 and 9100 lasted 132, 152 and 50 days with every query refused.
Both rations now follow from what idling leaves of a battery, and a spent node reports no spells. The three last 196, 240 and 90 days, and the rows above 252 to 357 (four seeds), 290 (over an hour), 288, 313 and 442.
In 9100 the query is refused only after the warm-up, and the measured quarter of an hour includes two minutes of commissioning at 6.5 mW. From then on its hottest radio averages under 0.1 mW, of 0.25 allowed.

While a query runs, nothing is rationed, and it is for [admission](spells-pass-for-a-fault.md) to price the repairs.

**Test.** `tests/base/test_judging.py::test_a_mesh_that_runs_no_query_lasts_the_season_in_any_air`, and `tests/stories/test_idle_mesh.py`.

**Cost.** The tree of such a mesh stays unfinished for longer, and `status` doubts nodes that are alive. At 30% loss, 2 to 12 orders were owed after ten minutes, and now 8 to 26 are. A query that came then was on time in all of 12 runs, before and after.

**Tried and failed.** With no roll calls while the air is harsh and no query runs: 20 to 29 days. With the base wholly silent then: 30 to 50, as the nodes keep the storm up by themselves.

Rationing only the reports of spells was rejected on a count of half an hour's messages in that air. Of the commonest kinds in each five minutes, those reports were at most 340.
Answers to floods were up to 1,150, orders 310 to 440, reports of broken links 230 to 390, and corrections of the gradient 250 to 340. No one kind's removal would give the sevenfold gain that is needed.

Three earlier forms of the ration fell short. If it lapsed two hours after the last spell, the silence that it had brought ended it, and the storm began again. If pleas for a parent could use all of it, they left nothing for the answers.
And if news that was on its way was tried to the end, the first two minutes came to 109 to 208 days.

**Still open:** [drawn workload](../../checks/drawn-workloads.md) 9082 runs no query, and drains at a rate of 107 days from its tenth minute to its twentieth. It was not traced (`test_a_slow_mesh_whose_queries_are_all_refused_lasts_the_season_in_bursts_of_loss`).
