# The second redesigns together

Stated covers, changes by name, keys, clocks, panes, windows' states, repair's steps, the fetch budget, placement and queries over reports were built side by side on `3ef1e398`.
The suite was first run on most of them together at `faf89094`.

| failure | cause | what was done |
|---|---|---|
| two large and five small saved trials were late, and a test of drain found none | following bursts finds a dead relay later | [that is off](../decisions/bursts.md). It is not cured |
| 13 cases of digests against the SQL | [two right changes made a wrong answer](2027-01-10-keys-and-clocks.md#what-was-found) | fixed |
| two stories on a line of nodes | a first plan was pushed once, and lost | [it is advertised again](../decisions/fetch-budget.md#what-failed). A pushed addition has the same weakness |
| a workload for a wet season was admitted | panes were priced for air as well as energy | air keeps its price |
| a mixture was no longer misplaced | placement had improved | its expected failure is an assertion |
| the console stored an empty value beside its token | the chosen query is now kept | nothing is stored unless one is chosen |

**At `4a496cd8`** every saved trial held, and three other tests failed. Two were new, and had passed by luck until the frames moved. Both show real faults, and are now expected failures: `followed-bursts-pass-for-calm` and `out-of-step-without-pulses`.
The third lost messages on the tests' serial cable, once. That cable drops what nobody reads for a second, and its reader is a thread of the same process. Pauses of 1.3 s made it fail in 7 of 16 tries, and in none of 16 once it counted that second in steps. No pause was seen in the failed run itself.
 With a new seed, the referee passed tarrow (569 days) and totals-chaos (275).
`chaos-field` without drift named a reachable source in 85 and 1 of 4,911 windows, on seeds 1 and 2, and broke nothing else. [It had been 4 and 0.](../decisions/sampled-radio.md) Whether that is luck or one of these changes was not traced.

**What held each aim back**

| aim | where it stands | the obstacle |
|---|---|---|
| 1% of window ends late, in 10% of hard trials | [1.2% and 3 of 12](../decisions/storm-mode.md#on-unseen-seeds) at `3ef1e398`, on seeds of all kinds. Panes took [eight rolling ones](../decisions/panes-for-times.md) from 51 ends to 38 of 519, and from 3 late trials to 4 | Storm mode did not win. What is left is single causes, and hopping listings that show times |
| 12 processor seconds for a damaged round of 10,000 nodes | [20.3, from 25.9](../decisions/cells.md), before repair's routes were confined | Repair and health are over half, and share one monitor and one series of stamps. No cell was built |
| `heavy` 480 days, `front-flags` 500 | 392, or [409 with loans](../decisions/loans.md), which are off; [443](../decisions/what-history-hides.md) | A loan is exact under faults only if both copies reach the base |
| `border` 300, `gusty` 430, `gales` 180 | [181](../decisions/fetch-budget.md); 424 and 221 on one seed, with the switch that is off | Zones are not drawn by links. Bursts need slack first |
| less code for alarms and for lost stores | both grew again, by about 500 and 330 lines | A rule's cover is still proposed from its SQL. Changes by name need a replay for each kind |

**Any change of frames still turns saved trials red.** The large ones take four core-hours, so in practice they were run only with the whole suite. Each gain on the radio was then either narrow or switched off.

## Doubts with no test, and no line among the known issues

Each decision's entry has its own. These are the ones that could mislead a user, or that no entry has.

- After a replay into a store that has diverged, windows that are still owed use that store's texts and tables. The drill of lost disks never adds or retires a gateway.
- The large saved trials still run with alarms that ask for no evidence. Four of them held with asking.
- The 296 fresh seeds of floods ran before the last changes to covers. One was a false all-clear, which is fixed.
- A plan that only the base runs is made on its loop, for up to 5 s.
- `mending` scans all owed parents for each zone in every step. That took 58 s a round on a province's tape that no longer fitted the base, and was not measured on one that does.
- A base in its first life still waits for late hellos before it plans a query.
- The workers of `swarm` outlive a SIGTERM to their parent.
- The swarm draws neither loans nor queries over reports, and cannot draw floods together with drift.
- The frame's tag takes the two bytes of the radio's CRC, so a port must be able to turn that off.
- Of the console's smaller faults, these are left: a page at the printed address after `--resume`, a young mesh's 24-hour alarm, and the list of queries on a small screen. So are the exit code of `fault crash 0`, `explain` just after a start, and a lookup table's fourth decimal place.
