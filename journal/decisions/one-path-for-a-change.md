# One path for a change

## The problem

Tables, marks, the end of a mark, the fleet and the journal's replay each renewed queries in their own way.
In single runs at 10,000 nodes, one mark held the loop for 23 s and deposed the base, and retiring 500 nodes held it for 170 s.

`load_table` admitted each reader by itself, so it priced the whole mesh once for each. Every price that the loop lacked
began the judging again. And each judgement built the deployment anew, which measures how crowded all the nodes are.

## Method

Processor time, with the sandbox's, on one thread of BLAS, on a busy machine. Single runs.
A mark is one gauge marked as bad on the 900 nodes and 40 queries of `tarrow`, through the route's own function, with the base in the same process.

| a mark | texts planned | prices | judgements | on the loop | in all |
|---|---|---|---|---|---|
| `9ef89c69` | 40 | 40 | 860 | 3.2 s | 16.1 s |
| priced once | 40 | 1 | | | about 6 s, by the sum of its parts |
| and only the marks applied again, over one drafted deployment | 0 | 1 | | under 0.05 s | 1.1 s, then 0.7 and 0.7 |

| for each query, at 10,000 nodes with 500 leavers (10 queries of `province-damage`, without the sandbox's time) | |
|---|---|
| planning it with its leavers, as it was | 282 ms |
| with one fleet for all that have those leavers | 38 ms |
| building an answerer | 30 ms |
| binding a forerunner, which has the checked SQL, to the new fleet | 3 ms |

On `tarrow`, the rebuild after retiring one source in twenty, with the first use of every version, went from 1.12 s to 0.24 s.

## What was decided

- **The readers of a table begin together, so they are priced together,** beside the old plans that they replace. One whose blocks stay
  the same is not priced, and keeps its decision. So a table that changes only HAVING is no longer refused because the batteries have worn.
- **Marks are the last step of a plan.** `without_marks` undoes that step, and `with_other_marks` takes it again. A test holds the plan and
  its cost equal to those of planning afresh, which a restart does. It gives way to full planning if a correction changes a column's type,
  the fleet has changed since the version began, or the version reads reports.
- **`Renewing` carries the plans, and `CatalogEdits.renew` cannot plan.** It raises `Outdated`, and the request begins again beside the loop.
- **A rebuild carries answerers over,** and a retirement plans its leavers beforehand.

## Not taken, and wrong guesses

- *Remember plans in the driver, by all but the marks.* It is exact by construction, but cold after each start and each forecast. Not built.
- *Hand over the very answerers that a proposal made.* Their fleet bears the time of the proposal, and not of the commit. Binding costs 3 ms.
- The first measurement gave 340 s for a mark, 8 s for each price. With BLAS on one thread a price took 0.2 s, so that was presumably its idle threads on 32 cores.
  The API's processes and the sandbox are held to one thread. `WorkerPool` is not, and whether a live base pays for that has not been measured.

## Where it stands

| change | planned | committed by | still to do |
|---|---|---|---|
| a table, a mark | once, on the request's thread | `renew`, called twice: the first call raises `Unpriced` | plan in worker processes. A table's readers take 0.13 s each |
| the end of a mark | on a worker's thread | `renew`, unjudged | old and new plans overlap with no check of RAM |
| the fleet | once, on the request's thread, with leavers | `fleet_change.carry_out`, and then `Base.rebuild` in one turn | bounded turns; no rebuild for a battery; judge RAM beforehand; keep `plan_id` |
| the replay | on the loop. Marks take the short way | `load_table`, or its own code for the fleet | queue ordinary changes, and delete `Rebase` |
| a theft | nothing | `Backend.change_first` | |

- No request is stored, so a failover loses one that is being planned, and its client must repeat it. A command still gives up after 120 s.
- A mark still gives every reader of its sensor table a new version, even where the blocks stay. The records grow by that many.
- Submissions still take their plans through `Catalog.planned`, and plan on the loop if those will not do.
- Standbys and the API's processes each plan a new version again for themselves.
- Nothing here has been run on a live mesh of 10,000 nodes.
