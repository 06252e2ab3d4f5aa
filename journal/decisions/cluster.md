# Many machines, through Ray

**Problem.** Spread 1,000 node processes over machines that may fail, without writing a scheduler.

**Chosen.** One actor on each machine wraps the same host as a local run. Ray carries only commands
(start, kill, audit) and a heartbeat. The medium polls it from its own loop, so there is no thread and
no lock. Nodes are dealt out in turn, so the loss of a machine thins the whole basin.

**A machine is one outage.** Silence used to be judged process by process, after 20 s each. A dead
machine's nodes are asked at different moments, so that would stop the clock again and again. Now 5 s
without a heartbeat pauses them all. Ray took 13 s to call a power loss a death, and 56 to 61 s for a
machine that had vanished, which is far too long to hold the clock. So the outage begins as a pause, and
is renamed when the truth is known. A mark on the disk tells a return from a replacement.

**Lost datagrams** stop the whole mesh's clock, so the first repeat now comes after 10 ms instead of 100
to 200. With 2% loss, 5% repeats, 5% reordering and 1 to 3 ms of delay on one machine of four, 8 times
real time held.

## Runs

1,000 nodes, 40 queries and a storm, on virtual machines of 4 cores with a 1,500-byte MTU. Each was run
once. In each, an independent checker found that every promise holds, given `outages.csv`.

| machines | speed | what was done | windows | complete at once | radio |
|---|---|---|---|---|---|
| 4 | 20 | nothing | 2,842 | 2,842 | 68 J |
| 8 | 10 | the four faults below; one clock 3 h ahead, one 50 min behind | 2,842 | 1,597 | 395 J |
| 4 | 9.8 of 10 | that bad network; one machine cut off until the end | 946 | 637 | 105 J |
| 4 | 8 | that bad network; one machine cut off for 70 s, so that Ray gave it up | 946 | 141 | 237 J |

The rain was heaviest from 600 to 1,200 s. The second run recorded these outages and no others, each
for exactly the 125 nodes of the machine that was hit:

| injected | real seconds from the start | recorded | mesh seconds |
|---|---|---|---|
| power loss; Ray started again | 93.9 to 105.9 | `crash` | 940.6 to 1,032.1 |
| partition | 100.9 to 114.9 | `pause` | 996.9 to 1,068.1 |
| freeze | 109.9 to 123.9 | `pause` | 1,043.7 to 1,068.1 |
| destroyed; Ray started on its replacement | 119.9 to 207 | `wipe` | 1,068.1 to 2,096.8 |

Mesh time is ten times real time only while the run keeps up. Here it fell up to 24 s behind, since each
fault stops the clock for 5 s and the base had much to do, so the overlapping outages are shorter in mesh
time than they were in real time. The partitioned machine was seen again only 13 s after the network
healed, presumably because TCP had backed off.

## What did not work out

More machines do not make a run faster: 37.9, 40.1, 40.3 and 39.1 times real time on 1, 2, 4 and 8. The
medium's one thread takes about 25 of the 40 s, and the base 10 to 13 more. Twenty times real time holds
over a run, but not over its slowest five minutes, which allow about 16. On 32 cores that were busy
with other work, a run asked for 20 made 19.98, after falling 14 s behind. Independent runs do spread:
64 swarm seeds took 11 s on 8 machines.

## Speed and memory by machines

At `e9f565f`, before the protocol was redesigned, with `--speed 1000`: the same 1,000 nodes, one run each. The last three columns are where the real time went.

| machines | start-up | memory | speed | slowest 5 minutes | medium | base | nodes |
|---|---|---|---|---|---|---|---|
| 1 | 2.6 s | 3,664 MiB | 37.9 | 15.6 | 23.7 s | 9.8 s | 9.3 s |
| 2 | 2.4 s | 3,577 MiB | 40.1 | 15.7 | 26.2 s | 9.8 s | 4.5 s |
| 4 | 1.6 s | 3,612 MiB | 40.3 | 16.8 | 24.7 s | 11.3 s | 4.2 s |
| 8 | 1.5 s | 3,635 MiB | 39.1 | 16.2 | 24.9 s | 13.2 s | 3.4 s |

On one machine without Ray, held to 2 cores, the same run made 15.3 times real time, and 5.0 at its slowest.
