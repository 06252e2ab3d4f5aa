# Where the time goes at 10,000 nodes

Province-damage has 10,000 nodes, 40 gateways in 15 zones, and 400 queries. It was played whole, once, on the wall clock: one real base with no standby, the [pooled emulator](../decisions/pooled-emulator.md) with three
compiled workers, one client on the stream and four fetching rows. The code was `d286bf02`: the release `cdc81c10`, with [the shelf](../decisions/dead-nodes.md), which no window was old enough to reach.

    python -m tests.outside.pooled province-damage OUT --workers 3 --lead-s 220

**The machine was shared, and from the third column on it was overloaded.** It has 32 cores, and this run had a lower priority than some of the other work. So the wall-clock figures are upper bounds. The processor's are the ones to carry over.

| seconds, unless it says otherwise | calm | a valley cut off | half the gateways out | and 500 nodes destroyed | the base killed for 20 s | after |
|---|---|---|---|---|---|---|
| windows that end from second | 930 | 1,110 | 1,470 | 1,650 | 1,950 | 2,190 to 2,700 |
| **the machine's load,** mean | 27 | 35 | 44 | 56 | 74 | 66 |
| **the emulator's lag:** median, most | 0.0, 1.4 | 0.0, 4.3 | 0.1, 7.3 | 11, 29 | 0.6, 16 | 2.0, 20 |
| **window's end to the client:** median, p99 | 6.9, 35 | 13, 57 | 20, 53 | 46, 57 | 79, 166 | 36, 55 |
| **the limit:** air and processor | 2.2 + 1.5 | 4.1 + 1.5 | 8.1 + 1.5 | 8.8 + 7.5 | 20 + 5.6 + 7.5 | 5.2 + 7.5 |
| first reports: late, of all | 0 of 1,221 | 0 of 2,450 | 0 of 1,517 | 0 of 2,624 | 1,315 of 2,119 | 0 of 4,743 |
| **phases of a round:** 50%, 90%, last | | | | | | |
| a zone's wave is in | 4.6, 5.6, 5.8 | 5.9, 7.6, 11 | 11, 15, 21 | 19, 26, 27 | 16, 19, 22 | 15, 17, 18 |
| a first report is committed | 6.4, 6.4, 36 | 12, 16, 47 | 20, 23, 51 | 46, 47, 50 | 83, 86, 86 | 39, 45, 47 |
| the client has it | 6.9, 6.9, 36 | 12, 16, 47 | 20, 23, 51 | 46, 48, 50 | 84, 86, 86 | 41, 46, 47 |
| zones whose wave was given up on | 0% | 2% | 21% | 64% | 43% | 24% |
| **the base's loop, in 30 s:** computing | 4.1 | 9.1 | 13.5 | 19.2 | 15.8 | 20.5 |
| of that: intake | 1.4 | 2.0 | 2.4 | 3.5 | 1.9 | 3.6 |
| judging for first reports | 0.6 | 2.0 | 5.0 | 4.9 | 3.6 | 4.6 |
| revising | 0.4 | 1.7 | 1.0 | 1.3 | 1.2 | 4.5 |
| repair | 1.1 | 2.3 | 3.8 | 8.3 | 3.4 | 6.7 |
| sending to the gateways | 0.3 | 0.4 | 0.5 | 0.3 | 0.4 | 0.3 |
| committing to disk | 0.1 | 0.1 | 0.3 | 0.4 | 0.6 | 0.4 |
| waiting for a core | 0.2 | 1.0 | 3.3 | 5.4 | 8.6 | 4.9 |
| waiting for its other threads | 0.5 | 1.1 | 3.3 | 4.2 | 4.0 | 3.1 |
| waiting for the mesh: idle | 24.8 | 18.4 | 9.1 | 0.5 | 0.6 | 0.8 |
| the base's process, all threads, processor | 7.3 | 13 | 25 | 31 | 22 | 28 |
| the base's process, GB | 1.4 | 1.6 | 1.8 | 2.1 | 2.1 | 2.3 |
| frames in a round | 13,000 | 23,000 | 67,000 | 99,000 | 46,000 | 62,000 |
| **why the last were last** | | | | | | |
| reports over 2 s behind their round's 90% | 22 | 157 | 117 | 49 | 6 | 125 |
| of those: of the twelve queries over the whole mesh | 77% | 52% | 38% | 20% | 0% | 49% |
| of those: naming some node | 59% | 77% | 60% | 100% | 100% | 100% |

**How it was counted.** A phase's figures are the median, over the rounds, of each round's 50%, 90% and last. The loop's parts were timed by wrapping them, with the thread's processor time and the kernel's count of its
wait for a core. What remains is put down to the other threads, which hold the interpreter's lock. Those shares are of the whole round, and not only up to its 90%. Sending and committing are wall time.
The limit's air is what the busiest gateway took to receive and acknowledge that round's frames, so it accepts the frames as they were sent. The deepest path, 15 hops, needs 1.2 s. The limit's processor is a study's estimate
for one core that decodes, stores, judges each window once and answers it. It was made for calm and for the destruction, and the nearer one is used.

**Why the last were last.**

- **In calm the base mostly waits,** and the typical report takes under twice the limit. The last are mostly the queries over the whole mesh, and mostly name a node: a fault anywhere holds them.
- **Under damage the loop is full,** at 19 s of computing against 7.5, and reports go out because their deadline has come. Repair is the largest part. The mesh also sent nearly eight times its calm frames. Some of that the
  emulator's lag may have caused, since a base that hears nothing asks again.
- **The restart is the base's fault.** It was started at second 2,025, and had its gateways at 2,059. Its first turns took 13 to 18 s each, one of them 12 s in taking up a plan, and it reported nothing until 2,145. From that start until 2,100, the emulator was at most 5 s behind.

**What the checks found.** Both read the folder, in five minutes each. Every row was exact, every report in order, every reading saved, and the air and the budgets held. The clients got just what the store has.

| broken | `meshjoin verify` | the referee |
|---|---|---|
| late, all for windows that ended from 1,980 to 2,100 | 2,046, with the next | 1,315 |
| a reachable node named | | 731 |
| a node still named after 600 s in reach | 1,291 | 1,138, and 76,040 readings not joined |
| a summary that left out what a reachable node had | 0 | 50 |

The third is `province-overloads-the-base`. After the restart the base published about 55 revisions a minute, while 8,000 windows came to be open. It judges and states each of them again after a start, though most wait only for the dead.
That this is the cause is not proved, and the release was not run beside it.

**What to do next.** Give the loop less to do, and more cores to do it on: repair and judging by zone. The disk and the wires take under 4% of it.
