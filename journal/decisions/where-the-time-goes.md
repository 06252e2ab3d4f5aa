# Where the time goes, on 900 nodes

The main job at the brief's size: 900 nodes as processes, 14 hops, 40 queries and a storm, for 46 minutes on the wall clock, at `cdc81c10`. The scenario is the first 2,640 s of `chaos`:
calm until 1,200 s, then a fault every 20 s or so, and from 2,207 s a partition of five minutes. It is one run, on one machine of 32 cores that other work kept at a load of 25 to 42.
The referee found that every promise held. [The pooled emulator's entry](pooled-emulator.md) is the place for larger meshes.

**Method.** A copy of the base logged when each source's evidence came, and when each window was handed over to be answered. The air is from the run's frames, and processor time from the kernel, every 30 s.
Times are in seconds from the end of a round of 30 s. The phases of collecting are medians over the rounds, with the worst round in brackets.

| | calm, 10 rounds | single faults, 33 | partition and its healing, 15 |
|---|---|---|---|
| **end of a window to its first report: typical; slowest 1%** | **6.8; 8.6** | **9.2; 36.4** | **13.8; 58.2** |
| **the limit** | **1.0** | **1.5** | **2.3** |
| sources heard from in a round | 300 | 454 | 424 |
| collecting: half of them are in | 6.2 (7.4) | 5.8 (10.7) | 5.9 (8.0) |
| 90% are in | 6.6 (8.2) | 7.3 (35.6) | 7.8 (53.7) |
| the last is in, of those that come within 60 s | 6.6 (8.2) | 35.0 (55.9) | 41.0 (57.4) |
| judging: half, 90% and 99% of the windows are handed over | 6.6, 7.6, 8.4 | 9.0, 32.4, 36.4 | 13.6, 34.4, 58.0 |
| answering and committing: typical; slowest 1% | 0.2; 0.2 | 0.2; 0.2 | 0.2; 0.2 |
| up to the 90%, a radio is sending: mean; busiest | 0.07%; 0.4% | 0.2%; 1.2% | 0.4%; 3.9% |
| the air around the base is in use | 0.6% | 7% | 12% |
| a frame waits for the air, in ms: typical; slowest 1% | 50; 83 | 50; 274 | 68; 585 |
| a node computes, over the whole round | 0.01% | 0.02% | 0.05% |
| the base computes, with its planner and SQL, likewise | 5% | 7% | 10% |
| the last source came by a request, and not in a wave | never | in 27 rounds | in 14 rounds |
| first reports after 30 s; those of them that were incomplete | 0; 0 | 124; 110 | 59; 58 |

**The limit** is the farthest source's path and then the base's own radio. The path is 14 hops of 50 ms latency and 8 ms of air, at 15% loss, which is 0.96 s.
The frames that were sent to the base took 0.05, 0.5 and 1.3 s of air in a round. It leaves out the time to find that a node is dead, which an incomplete report needs.

**Disk.** Nodes write 30 MB in a round, as they log. In 30 s of a second run, still in its warm-up, they were waiting for the disk in 8 of 165,000 samples of their state. The base writes 0.7 to 1.8 MB in a round.
Its wait was not measured apart: the 0.2 s of answering and committing bounds it, and is one turn of its loop.

## What it says

**Everybody waits.** No processor, disk or radio is near full, even while the partition heals. So on this mesh the way to be faster is to coordinate differently, and faster code would gain nothing.

- *In calm* a report takes seven times the limit. The radios 12 hops out have sent after 0.3 s, typically, and those next to the base after 6.1 s. The air accounts for one second of that.
  For the rest, a relay holds its wave until its children's have come, and each lost one costs a timer, since waves are [not acknowledged](retries.md). That is from the protocol: the timers were not measured apart. That wait buys battery, and no user needs 1 s in place of 7. It matters only as slack that damage cannot use.
- *Under faults* it is all tail: 90% of the sources are in after 8 s, and the last after 35 to 41. The last were last because of a fault: their wave was lost, and the base had to ask.
  Nine in ten of the slow reports were waiting for a source that they then named. So the tail is the time to find a loss, to ask, and to give up.
- This scenario does not fill the air. The hard trials with rolling joins do, and are late by congestion. That is a different limit, and the one that breaks a promise, so the work on the deadline goes there first.

**The emulator** used more processor than the base: 2.8 to 5.4 s a round for the medium, and 3 to 13 for all nodes together. At this load, its clock once fell 8 s behind.
