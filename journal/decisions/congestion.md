# Why rolling joins collapse under damage, and the brakes that stop it

**Since [the census](census.md),** J holds in every plan, and B counts bytes in every plan.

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

## What was tried

Late window ends, one run each. An empty cell was not run.

| | 9710206 | 9710112 | 9710196 | 9710004 | 9710018 | 9710016 | 9710134 |
|---|---|---|---|---|---|---|---|
| `cdc81c10` | 36 | 46 | 40 | 8 | 5 | 4 | 6 |
| **T** alone: over 50 lacking get no last chance | 5 | 43 | | | | | |
| **C** alone: while the channel is full, a crowd whose wave is due is not asked | 0 | 36 | | | | | |
| **B** alone: a call asks 30 for their own answers, not 120 | 4 | 15 | | | | | |
| C, B | 2 | 42, and 42 with other luck | 15 | 6 | 2 | 1 | 2 |
| T, C, B | 2 | 16 | 17 | 6 | 2 | 1 | 6 |
| T, C, B, **H**: in a jam the backlog and lots of parents wait | 2 | 15, and 24 with other luck | 11 | | 1 | | |
| C, B, **L**: no lapses with digests, **J**: a source that is just back keeps its digests | 1 | | 11 | 2 | | 1 | |
| T, C, B, and three changes to the nodes' queues | 0 | 13 | | 3 | 3 | | |

- **Any one brake ends the collapse of 9710206.** The loop needs all its parts.
- **9710112 has a second loop,** which is the past against the present. The backlog and the parents each have an allowance, so that they cannot starve. Together those took 40% of the channel, and kept a frame's wait at 1.3 s.
  A branch's batch of 35 frames then needed 60 to 90 s for its last hops, its windows were late, and that made more backlog. H is for that. Its first 15 late ends are real: the base's good neighbours sleep, the rest deliver 110 bytes a second, and the wave needs 160.
- **L and J were run together,** but their trials tell them apart. 9710206 has the lapses: its radios spent 499 J against 676, and the hottest 2.5 mW against 4.2. 9710004 and 9710016 have hardly any, and districts that reboot: they spent 899 J against 972, and 424 against 527.
  L became possible when [alarms began to fetch their own evidence](../../docs/alarms.md).
- **The nodes' queues:** batches before any answer, at most two packets of answers in a queue of detours, and two frames in flight for what has the lowest rank. That gave 19 late ends against 26, which is within the scatter, and changes every frame of every trial. Not kept.

Those prototypes are in commit `adb9c089`, each behind a switch, but for H. T, C, B, H, L and J were kept, with T only in a jam.

**Wrong guesses.** That the last round of a long window was the load. That C would be enough, after one trial. And that 16 late ends on 9710112 were the work of T, C and B: the same without T gave 42 twice, which is how the second loop was found.

An earlier [verdict of a jam](../bugs/lateness/trial-6071.md) was deleted because any frame, or a late batch, kept it alive in idle air. This one needs a rate of frames, and lapses 2 s after they stop.

## Where they are switched on

Only where a hopping window ends in mid-round, and J only where rounds are short. So **nothing could be deleted from repair yet,** and it has more rules than before.

With C and B on for every plan, and `Round.note_held_up` deleted (commit `b5e37e7c`), 21 of the large saved trials were run. Twenty held, with no gain to be seen, and `120-full` had a late end. With C alone, ten were run, that one among them, and all held.
`940116-full` has tumbling windows in mid-round. It held with C and B, after a wait of 49 s, and had a late end with all the brakes. Neither was traced. The brakes were then confined to what had been measured to collapse.

## On unseen seeds

These are the hard seeds from 9730001 with a window in mid-round: all of the first 24, and then only the even ones, which are rolling. None was looked at before the design was fixed. Each ran once, without its rehearsed fault, under the verifier.
The new version had J in every plan, and the brakes for any window in mid-round. Its alarms were still those of `cdc81c10`.

| 22 seeds, 1,594 window ends | `cdc81c10` | with the brakes, L and J |
|---|---|---|
| late window ends | 412, or 26% | **212, or 13%** |
| the same, without the three that are overloaded | 214 of 1,335 | **22** |
| late trials | 13 | **13** |
| waits over 30 s | 38% | 26% |
| trials with a revision after 600 s | 7 | 6 |
| all radios | 19,034 J | 16,432 J |
| the hottest radio, mean | 6.3 mW | 5.4 mW |

The collapses are gone: 54 late ends became 1, 52 became 2, and 33 became 5. **But as many trials are late as before,** most now in one or two ends. The aim was 1% of ends and 10% of trials, over all hard seeds. The 12 seeds with no window in mid-round had no late end at `cdc81c10`, and were not run again.

**Worse runs.** 9730014 went from no late end to one. 9730432 went from 38 to 41, and now has revisions after 600 s, as the backlog waits in its jams. In 9730280 and 9730374 more revisions are that late than before.
One more seed, 9730156, is left out: its old version was stopped after 23 core-minutes. In 9730020 both versions refuse a query.

Three trials are overloaded for most of their time, and no brake can help them. The second column is what all sources' batches of a round of 20 s took as they arrived, at the median.

| seed | a round | needs | the channel delivered, over spans of 200 s | late ends |
|---|---|---|---|---|
| 9730324 | 4.8 KB | 240 B/s | 170 to 340 B/s | 114, then 111 |
| 9730432 | 4.6 KB | 230 B/s | 285 to 330 B/s | 38, then 41 |
| 9730374 | 3.0 KB | 150 B/s | 100 to 300 B/s | 46, then 38 |

**With no faults,** on three screening seeds cut to 150 nodes, the hottest radio went from 0.536 to 0.318 mW, from 0.113 to 0.109, and from 0.368 to 0.387. The last has no digests, and spends just the same with the brakes off, so that is another change's.

**Saved trials.** All the small ones that held still do. The three large ones whose frames L changes hold: `18`, `209` and `616`. No large one has a hopping window in mid-round, or short rounds with digests.

**Not run:** the colliding radio, several gateways or zones at full size, real processes, and other luck for the saved trials.

## What is left

| | |
|---|---|
| **Waves that no damaged mesh can carry** | 3 to 4 KB in 20 s needs every good link into the base. Half or more of the heaviest is times that no query reads. `Peak` with no sign already sends a tuple by panes, but only where the mesh joins it. For a block that the base joins, those readings would have to stand in for the ledger's, as `_untimed` does for totals. This is the largest saving left |
| **Bags where a peak would do** | A total always counts its matches, so `max(a.mm)` under `a.mm > 15.5 OR b.saturation > 98` needs every distinct value of five minutes. In 9710196 that makes every third round 7 KB on detours, against 1.3 KB for the others. A total of only minima and maxima needs no count |
| **Stray batches that hardly merge** | In a round with sums, a copy travels apart. After wide damage one round came as 100 to 150 batches, in two to ten times the bytes of its wave. That is what storm mode is for |
| **Tries at dead neighbours** | `Solicit` from parked batches took 10 to 15% of a full channel while the base's neighbours slept |
| **Catching up** | Where the wave alone nearly fills the channel, revisions still take over 600 s |
| **Tried since** | [storm mode](storm-mode.md), which did not win |
| **Not tried** | planning for the bad round, and a backlog that comes home merged |

The planner prices a time at 3 bits, where jitter of 300 ms takes about 10. That did not decide these trials, whose heavy blocks had no other placement.
