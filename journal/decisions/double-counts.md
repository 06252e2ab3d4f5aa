# Making a double count show

**The problem.** To test the swarm, the base was made to count every partial sum, even two that share a source (`counted` in
`base/evidence/rounds.py`). Only 1 of 32 random trials noticed. Three things must come together: a sum that is added up in the mesh
and is not zero, a part of it that arrives twice, and a window that is still open when the second copy comes.

| what was added, each on top of the last | trials that noticed, of seeds 101 to 132 |
|---|---|
| nothing; only 13 had any sum in the mesh | 1 |
| a count of the rain's readings, and a relay that is paused, asleep or cut off as it carries that | 3 of the first 24 |
| a gauge that sleeps and so keeps the window open; only relays that still wait for a child, and only pauses | 9 |
| any relay, which wakes with its radio off if it had already sent its wave | 12 |
| two relays a minute for six minutes, and only the parents of gauges | 15 |
| all this in every small trial that has any fault | 17 |

On seeds 201 to 264, which played no part in these choices, **41 of 64** noticed. Of the other 23, ten had no sum in the mesh: their
strategy or another query ships every reading of the rain, or they have no fault. Without the planted fault, none of the 64 had a wrong row.

**What failed.** To stop a relay is not enough. A wave is sent once, so one that is lost to a sleep or a partition is never sent
again, and only the child's copy arrives. The relay repeats it only if it takes its own parent for failed.

**The price.** A small trial takes about twice as long, since nearly all are now rehearsed, and its gauges speak every minute. The aim
rests on how relays recover, so `tests/lab/test_aim.py` plants the same fault in a fixed mesh. Trials of 900 nodes are as they were.
