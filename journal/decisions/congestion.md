# Why rolling joins collapse under damage, and the brakes that stop it

**The problem.** At `cdc81c10`, 11 of 29 fresh hard trials were late, and those with rolling joins had 155 of the 158 late window ends. Ninety special fixes had not moved that.

**Method.** Twelve hard seeds from 9710001, without their rehearsed fault, were the screening set. Seeds from 9730001 were kept unseen. Each run was read with what is now
[`meshjoin bottleneck`](../../docs/protocol.md#finding-out-why-a-window-was-late), and the batches that reached the base were decoded and packed again without one part at a time.
**A run is chaotic.** Two versions that hardly differ gave 16 and 42 late ends on one seed. So only sums, and effects of several times, mean anything here.

## Why rolling joins

It is not the digests. The guess was that a long window's last round is heavy, but that holds for one trial in eight. Four things come together in the swarm's rolling workload.

**1. Windows end in mid-round.** Hops of 10, 15 and 20 s fit no round of 30 s. So the round shrinks to 20 s, a window has as little as 45 s left, and windows end every 5 to 10 s.
One bad minute is then six to eight late ends, and not two. Of the 23 unseen seeds that were run first, 4 of the 11 with such windows were late, and none of the other 12.

**2. So some window always has its last chance.** In the last 18 s before a deadline the base took every brake off. With ends 30 s apart, the brakes are back on for 12 s in each round.
With ends 10 s apart they never are, once one round has been slow. The base then called 60 to 120 sources for their own answers, every 20 s.
A source takes 1 to 4 bytes of a batch, and 30 to 100 of an answer, which covers the call's whole span. So one call took a round's air or two, the next waves queued behind it, and their sources were called in turn.

In 9710206 a partition ends at 1405 s. For the next 480 s, with hardly a fault, the base receives 5 to 8 KB in each round, of which the wave is 2 KB, and 36 ends are late. Nearly every batch did arrive, 40 to 100 s after its round.

**3. The sensors are ragged.** The swarm gives every rolling trial jitter and skipped samples. Bytes in a round for 900 sources, coded in full, over two rounds in five:

| seed | round | in all | readings | of those, jitter | digests and results | lapses | sets | late ends |
|---|---|---|---|---|---|---|---|---|
| 9710018 | 20 s | 4,237 | 3,926 | 1,133 | 0 | 0 | 310 | 5 |
| 9710016 | 20 s | 3,748 | 3,096 | 683 | 298 | 40 | 314 | 4 |
| 9710134 | 30 s | 3,491 | 2,345 | 992 | 551 | 302 | 293 | 6 |
| 9710112 | 20 s | 3,270 | 3,012 | 767 | 2 | 3 | 253 | 46 |
| 9710206 | 20 s | 2,331 | 270 | 39 | 214 | **1,552** | 294 | 36 |
| 9710196 | 20 s | 2,232 | 290 | 0 | **1,359** | 380 | 203 | 40 |
| 9710172 | 30 s | 1,489 | 0 | 0 | 970 | 339 | 180 | 0 |
| 9710092 | 30 s | 1,469 | 187 | 71 | 605 | 465 | 212 | 1 |
| 9710004 | 20 s | 789 | 0 | 0 | 599 | 20 | 171 | 8 |
| 9710053, not rolling | 30 s | 1,009 | 796 | 0 | 0 | 0 | 213 | 2 |

The jitter column is a lower bound: it leaves each source's phase in, which a full batch pays for too. The heaviest plans do not join in the mesh at all. A hopping total with one reading in a pane goes to the base as raw readings, with times to the millisecond that no query reads.

**4. Lost work is needed for longer.** Where the base joins a hopping window, a round that is lost holds up every window that overlaps it. So evidence "past its deadline" is often still live, and to drop it at relays would be wrong. That was not tried.
