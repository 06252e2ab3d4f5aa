# Trial 9500046: fetching what was late made the next windows late

**Still open,** under `late-in-large-trials`. `meshjoin swarm --hard --seed 9500046` plays it.

**How it showed.** 65 of 122 window ends are late, from 950 to 1730 s, and some revisions take over 600 s. No row is false. The mesh has 900 nodes, a mast, patchy links and five rolling joins.

**Found by.** [Fresh seeds](../../checks/2027-01-09-last-seeds.md) of the swarm.

**Cause.** Traced frame by frame, at `97919a6d`. Damage starts a jam, and repair keeps it going.

1. A district of 85 returns at 941 s, and 17 rebooted nodes at 968 s. At 981 s a crash takes 12 of the 27 neighbours that the base hears, with most of its good links. Over 300 sources miss the windows to 990 and 1000 s.
2. What misses a deadline is owed as backlog, source by source. After two minutes a source is overdue, and is then asked however many the live windows lack (`Scheduler._serve_backlog`). Each late round makes hundreds more overdue.
   In every minute from 1020 to 1380 s, 62 to 90% of the spans of readings that first reach the base are already past their deadline.
3. The waves queue behind those answers, so the base calls for up to 80 s of raw readings, which adds to the queue.

The jam outlasts the damage. The neighbours are back at 1308 s, and yet 24 ends from 1490 s on are late. The base then takes in 20 KB a minute, and its air is about three quarters full.
The full batches of the round to 1680 s have only 1.6 KB, but 0.6 KB of that comes after 30 s, and the last after 78 s. So nothing here shows that no engine could be on time.

| changed, one run each | late window ends | of those, after 1400 s |
|---|---|---|
| nothing | 65 | 25 |
| no backlog from 1400 s on | 38 | 0 |
| no calls from 1400 s on | 44 | 6 |
| no crash at 981 s | 13 | 0 |
| the mast's one-way links are removed | 4 | 0 |
| no rehearsed fault, which is one node's rollback from 261 to 638 s | 8 | 0 |

The last row is a warning: a fault that ended five minutes earlier can do little but change the luck. So the mesh either clears the first incident or stays jammed, and no single row proves much.

**Tried, and kept out** (`91f5d92c`). Overdue sources are not asked for old readings either, while over 120 sources are lacking, or over 12 late in a window's time.

| seed of the air | late window ends | faults of "delayed, not lost" | all radios, J |
|---|---|---|---|
| its own | 65, then 15 | 300, then 0 | 1,229, then 911 |
| 2 | 83, then 63 | 317, then 191 | 1,176, then 1,207 |

Both runs gain, and neither holds. The scheduler's tests held with it, and so did the 12 large saved trials that were run: the ten from 940002 to 9400027, 342 and 641.
There was no time for the other 39, the small ones or fresh seeds. And where a crowd is always lacking, it could [starve the backlog](backlog-starves.md). It is the first thing to measure on 30 hard seeds.

**Test.** None of its own, since a run takes five minutes even when compiled.
