# A dead node's windows wait in the store

**The problem.** A window that waited for a source stayed in memory for as long as a log lasts, 4.7 days, and with it all evidence since its start. One dead gauge was enough. A study of `cdc81c10` measured 10.9 MB
a round at 10,000 nodes, which is 31 GB a day, and 14 processor minutes a day to read that back after a restart. Nobody retires 500 nodes in a flood.

The way out was there already: the *shelf*, on which a window is only a span of time beside its source. It was kept for the rare case because of three faults. A shelved window never aged, so its partners' logs could
wrap unasked. Windows came back an hour at a time, each hour after a round trip, so five days took far over 600 s. And an hour of evidence was read in one turn of the loop.

## What was chosen

`base/results/shelving.py` makes the shelf the usual way, after an hour.

| change | without it |
|---|---|
| the shelf has a span for `PARTNERS`, which is due when their logs are two thirds full | a dormant probe overwrites what the gauge will match |
| a slice is as long as 3.6 million samples or 200,000 windows allow: an hour at 10,000 nodes, and two days at 200 | 120 round trips for five days |
| it is read and judged a piece at a time, in the turn's share | a turn of 35 s at 10,000 nodes, by the study's rate |
| it brings back only the queries that read the source | a return would cost all 400 queries, and not some 14 |
| another source joins an open slice, if the budget has room | one that falls silent holds the others up for 300 s, which used to matter only after days |
| a source is back if it has spoken in the last five minutes, and not when it seems within reach | each restart reads a slice, as a new base takes the dead for living. And see the wrong guess below |
| a slice stays for a minute when its source drops out | a poor link has it read again and again |
| failed windows rest for 15 minutes between slices | a query that always fails would keep a slice open for ever |

A restart looks back an hour, or as far as the store's note `open from` says. A store without that note is searched as far back as a log, once, since earlier releases kept their windows for so long. No migration is needed.

| not built | why |
|---|---|
| ask the partners before a window is shelved | it needs no second reading of the evidence. But every absence of over an hour would have its partners ship their readings in the middle of the flood, and most nodes return before they are needed |
| fetch a whole absence to the disk ahead of the slices | where slices are short, the processor is the limit and not the round trip. Where they are long, there are few round trips |
| keep the windows in memory, and only the evidence on disk | the windows grow too, by 1.4 KB each, and every round goes through them |
| let the evidence go, and ask the logs again | it spends batteries to save disk |

## Measured

200 nodes and 12 queries in steady rain, simulated for a day. Ten sensors die in the twentieth minute, and a gauge sleeps from then on. The flash is 128 KB, so that logs wrap after 22.8 hours and partners are
asked from the eighth hour. Memory is that of the base's Python objects. A reload is the processor time in which a second base reads a copy of the store. One run each, side by side, at a load of 26 to 40 on 32 cores.

| hour | memory, MB: `cdc81c10` | now | windows in memory: `cdc81c10` | now | reload, s: `cdc81c10` | now | the base's steps, ms a round: `cdc81c10` | now |
|---|---|---|---|---|---|---|---|---|
| 1 | 18 | 18 | 800 | 800 | 0.3 | 0.5 | 95 | 92 |
| 2 | 24 | 20 | 2,000 | 1,200 | 1.6 | 1.0 | 98 | 101 |
| 4 | 35 | 20 | 4,400 | 1,200 | 3.6 | 1.1 | 107 | 105 |
| 8 | 58 | 21 | 9,200 | 1,200 | 7.1 | 1.2 | 137 | 113 |
| 12 | 81 | 20 | 14,000 | 1,200 | 11.9 | 1.2 | 161 | 158 |
| 16 | stopped | 20 | | 1,200 | | 1.2 | | 164 |
| 24 | | 18 | | 1,200 | | 1.1 | | 165 |

The work steps up once, by half, when the partners begin to be asked: each window is then read and judged a second time. It is level before and after, but for one hour of 201 ms.

The gauge then woke, with 28,500 windows naming it. The last was revised 24 s later, by the mesh's clock, for 92 s of the processor. It stayed named in 1,226, all in the hour that its log had overwritten.

That was one slice. With the budget cut to twenty minutes, under a front, five hours took twelve slices of 2 to 10 s each, and `meshjoin verify` found every promise kept.

**Projected for 10,000 nodes** with 500 dead, from the study's 10.9 MB a round: 1.6 GB of evidence for the hour and its margins, and as much again while a slice is open. A restart reads that hour in about 45 s, behind the new windows.

**Frames** are the same until a window has waited for an hour. After that a source that is away is asked for a millisecond instead of a window, unless a newer window waits for it too.

**Wrong guess.** That a dead node is soon found to be out of reach. The first version held in every simulation, and failed the check that had shown the bug, on real processes: the base still grew by 4.9 MB an hour.
Among 40 gauges on a radio with no loss, the dead one was never suspected. It had spoken, and was never out of reach, so it counted as back, and its windows were reopened as fast as they left. Silence now decides, and no belief.

**Found on the way,** by reading: a store that failed while a slice was read lost that slice for good.

## What is left

- **The processor limits a return,** which is `long-absence-is-revised-slowly`. A window took 3.4 ms above, so 600 s of the wall clock are enough for some 150,000 windows of that size: a day of 40 queries. At 10,000 nodes
  a query over the whole mesh is judged whole, and all nodes' evidence is read, for one source. That is projected at three minutes for each hour of absence, so the promise holds there for about three hours.
  The release judged as much, and ran out of memory first. The cure is evidence that is filed by zone.
- **The store still grows** while a node is not retired: `store-grows`.
- **Each slice scans the reports since its start,** in one turn, as no index can be trusted to hide none. For the partners that is a day and a half, once an hour. For a return it grows with the absence.
- A window of up to a day needs its own evidence, however short the slice.
