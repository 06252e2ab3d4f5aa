# A turn of the loop does a bounded amount of work

**Problem.** One turn judged every unreported window that had news, and 400 more for revision. Under wide damage that took seconds, which counted as a stall and put deadlines off.
The more windows waited, the longer each turn. With standbys, one of 24 s is a failover. `simulate` shows none of that, since work takes no mesh time there.

| option | |
|---|---|
| a number of windows in each turn | a window's cost grows with its sources, so no number suits two meshes. It would also change the frames of saved trials. Not built |
| a share of the wall clock | a starved base would do one window in each turn, and spend the rest on beginning turns. Not built |
| **a quarter of a second of the loop's processor time, for each kind of work** | chosen. In virtual time it never runs out: at 3,000 nodes under wide damage, all 1,133,340 frames and 5,180 reports stayed the same |

- Unreported windows are swept oldest first. One that is due comes in every turn, and its report names what it lacks.
- Until a sweep ends, repair, revisions and questions get one turn in twelve. First reports also go first on the answering threads.
- A source that has spoken since its window was judged is not asked until that has been judged again.
- Windows fall due sooner by twice the longest recent sweep, up to a quarter of the deadline.
- Neither the loop's own work nor its start is a stall.

## Measured

One run each, on a machine with more than twice as much work as cores.

**Province-damage, 10,000 nodes, simulated,** with each turn's and each answer's processor time charged to the mesh's clock, and one more restart at second 1,220. A start, planning and collections of garbage were free, and nothing competed for the interpreter.

| | `474dc8f5` | bounded |
|---|---|---|
| broken promises | 207. Of those, 206 reports were up to 2.1 s late | 0 |
| the first turn after the restart at 2,025 | 7.6 s | under 2 s, and 2.4 s in the first that repaired |
| the longest turn after those | 2.5 s | under 2 s |

Charged three times over, the bounded base still had no late report. It had 4 findings, all of one window's end, for reachable nodes that it named or left out. Its longest turn took 12 s, nearly all in repair.

With every share cut to three items, the twelve seeds of the short swarm kept every promise.

**On the wall clock, as 5,978 processes:** the western three fifths of province-damage, with its 400 queries and the faults that fall there, up to second 2,400. The nodes took 37 GB, and five to seven cores for most of the warm-up.

| | [10,000 at `f3d32602`](ten-thousand-processes.md) | 6,000, bounded |
|---|---|---|
| first reports that never came | 8,736 of 14,674 | 0 of 12,050 |
| late, by when the client got them | 198, by up to 344 s | 60, by up to 2.6 s |
| that named a reachable node | 29 | 28 |

All 88 were of windows that ended within 45 s of the base's restart, [which took 31 s](../bugs/lateness/many-queries-start-slowly.md). Every row was true.
The verifier also found readings of 97 nodes unsaved, all in the warm-up, while those processes were starved of the processor. That was not looked into.

**Wrong guess.** That long turns alone had stopped the reports. With only [the fix for stalls](../bugs/lateness/short-stalls-put-off-every-deadline.md), every report came in the charged simulation too. It takes a lasting overload: with thrice the work that it could do, `474dc8f5` published nothing for five minutes on a small mesh.

## What is left

- Repair's own step is not cut up. It grows with the mesh, and not with the windows that wait.
- Listing the unreported windows, and gathering their needs, is not cut up either.
- Neither 10,000 processes nor a large mesh with standbys has been run since.
