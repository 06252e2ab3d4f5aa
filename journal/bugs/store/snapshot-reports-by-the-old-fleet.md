# After a snapshot, a base reported by the old fleet before a gateway had spoken

**How it showed.** A node was moved, and the base's disk went back. If a deadline passed or a table was loaded before the gateway connected, the move came back dated then (`returned-change-waits-for-a-later`). So it did if the first gateway had itself missed the move.

**Found by.** An independent check, which showed the proof to be unsound: a report may be delayed.

**Cause.** Only a base that knew of its restore [waited](restored-base-reports-by-the-old-fleet.md), and only for one gateway.

**Fix.** A lone base that has ever heard its mesh waits at every start. It goes on once every gateway has shown its deposit, or 6 s after the first has. A change that needs them waits for them in the first 20 s, so an ordinary restart refuses nothing.

**Still open.** Each of these pairs leaves the disk and all that arrives the same, for as long as one likes:

| one history | the other | so |
|---|---|---|
| gateway B is destroyed, and the base restarts | while A's wire is cut a node is moved. Then the disk goes back, B's wire is cut and A's repaired | the first owes reports, since one lost gateway must not end them. Those bind the windows in the second |
| a new deployment is being set up, and has no gateway yet | it has run, and its disk has gone back to then | the first must take tables and nodes |

**Test.** `tests/service/test_unvouched_start.py`. What is open is the expected failure in `tests/service/test_lost_fleet.py`.

**Cost.** A base that restarts with every wire down makes no reports until one is back, and refuses those changes. The reports would have named every source, and the gateway's alarm is still raised. With one of several gateways down, the first windows after a restart are opened 6 s later.
