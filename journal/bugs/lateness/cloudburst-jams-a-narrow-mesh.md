# After a long partition in a cloudburst, a narrow mesh stayed late

**How it showed.** Seed 8100160 has 57 nodes in a gorge, 30% loss, 8 KB of RAM, rolling joins and `filter-only`. A partition ends at 638 s, and 55 window ends from then on are late. `ae9edbaa` does the same.

**Found by.** Fresh seeds of the swarm.

**Cause.** Two, which fed each other.

1. Windows of three and five minutes lacked up to 330 s of readings from each of some 25 sources that had been cut off. They could have named them, but the base used that right only for over 50.
   So the old readings were urgent, and went in one request with the last 40 s, which a shorter window could not do without. A call asks all that it names for the longest span that any of them lacks.
2. Some window was always in its last chance, so those sources were called every 6.4 s for minutes. Each call put the same answers into the queues again.

**Fix.** Once over 12 sources that were away each owe a long window more than a deadline's readings, it leaves all that were away to the backlog, which is paced (`base/results/waits.py`).
And when a call leaves over 12 lacking that are within reach, the pause before the next doubles, up to three times (`base/repair/calls.py`).

| tried | late window ends |
|---|---|
| nothing | 55 |
| the pauses alone | 27 |
| no calls at all after the return | 9 |
| sources are excused only for as long as they owe over 50 minutes together | 48 |
| every source that was away is excused from every long window, and no pauses | 1 |
| pauses, and a source is excused while it owes over two minutes | 1, 16, 12; 6, 18, 3 |
| **the fix** | 0, 0, 0; 0, 0, 0 |

The last two rows are of the trial cut short at 840 s, with three seeds for the air. After the semicolon, its five-minute query advances by a minute instead of 10 s, with which the old code had 27 late ends.
In those six, the fix's longest wait for the 45-second query was 48 s. The excuse has to last: when it lapsed as the debt shrank, the remainder jammed the mesh again.

**Test.** The saved trial 8100160, and `tests/base/repair/test_vain_calls.py`.

**Cost.** After such a return, a long window may name at first some sources that it could have fetched. Where over 12 answers really are lost, the next call comes later.
One rule or the other came into play in 25 of the 50 large saved trials. All 50 held, in the one run of them. Their energy was not compared with the old code's.
In the shortened trial that advances by a minute, the radios spent 36 J where they had spent 66.

## Every seed of that run

Each ran once, on `ae9edbaa` or on one of two later versions with the mends of [partitions](scale-violations.md). There was no time for 600 small seeds and 30 hard ones.

| seeds | run | failed |
|---|---|---|
| small, from 8100001; half have rolling joins | 225 | this one. And 8100109, whose drawn query is refused for the base's time |
| with gateways, from 8200001 | 150 | [8200003](scale-violations.md) and [8200095](split-zone-crashes-the-planner.md), both mended |
| odd, from 8300001 | 75 | [8300017](../verify/verify-wants-a-sensor-for-where-false.md), the verifier's fault |
| hard, from 8400001, with no rehearsed fault | 10 | 8400006 has 21 late window ends and revisions later than 600 s, and 8400020 has 7 late ends. In both, the waves of rolling joins queue in harsh air, and requests add to the queue. 8400070 is late too, and was not traced |

The first six hard seeds from 9400001 ran later, once each and with no rehearsed fault, on `89b633a7`, which lacks the fix. Four held.
9400034 has a mast and rolling joins, and two late ends. In 9400027 the base is rolled back, wiped and crashed, and windows from before the wipe are reported six minutes late. The first was not traced, and [the second is mended](afresh-windows-have-no-deadline.md).

8400020 was traced at the base, on that commit. A district of about 130 returns at 1300 s, in harsh air. Two calls then ask for 120 s and 150 s of its readings.
Hardly any of the wave of 1320 s comes before 1350 s. The base sends some 600 requests in the 20 s before that, and later waves are slow too.
The wave has about 4 KB, and at its peak the base took in 180 bytes of it a second beside those answers, so this is no proof that no engine could be on time.
It resembles the first cause above, but the three late hard seeds were not run with the fix.

## Two windows were still late

**How it showed.** The trial held with `216d06ec` on its own branch. Beside the other fixes, at `f3845051`, the windows to 645 and 650 s named three reachable nodes. So it had held by luck.

**Cause.** Traced at the base, message by message. Both are the first cause again.

1. The short windows that ended during the partition could have named the 27 sources that came back, but used that right only for over 50. One of them was always in its last chance, so five calls in 31 s asked for the readings from 570 s on.
   Relays serve the earliest deadline, and know nothing of excuses. So the copies went before the readings of 640 to 660 s, and were still arriving at 707 s. One source's came five times.
2. The excuse did not last. A long window that opened once 12 or fewer still owed it anything made the remainder urgent: 8 sources with 190 s each. A call for those asked 24 sources for 330 s.
   That showed with another seed for the air, once the first was mended.

**Fix.** Admission shares out the air, so the fewer the sources, the more each may send. What counts is the share of the mesh that returns. A short window leaves to the backlog the sources that were away at its end, if they are over 12 and a quarter of the mesh, and had been found cut off. That goes for those not yet heard again too. From 200 nodes on the rule for over 50 comes first, and stays as it was.
Each excuse lasts. If over a quarter of the mesh was away, it passes to the later windows that reach back as far (`Waits._in_a_heavy_return`).

The trial was cut short at 760 s. Each run has another seed for the air, and gives its longest wait after the return.

| tried | runs | late | longest wait: mean, and worst | radios |
|---|---|---|---|---|
| nothing | 12 | 1 | 43 s, 60 s | 32 J |
| the rule for over 50 applies from a quarter of the mesh | 4 | 0 | 36 s, 45 s | 31 J |
| and to those not yet heard again | 6 | 0 | 40 s, 55 s | 32 J |
| and the excuse lasts within its window (`879f57ab`) | 12 | 1 | 34 s, 60 s | 28 J |
| **and it passes to later ones** | 12 | 0 | 31 s, 37 s | 25 J |

The second row alone made the saved trial hold, with waits much like the first's.

**Tried and failed.** Passing the excuse on however few were away (`c6bf35f3`). Saved trial 342, of 900 nodes, then named four reachable sources in the window to 1350 s.
About 140 had been away. The windows from 1380 s on inherited the excuse, which changed the traffic in the last 30 s before that deadline. Why that cost those four was not traced, so that trial may well hold by luck.
The condition of a quarter was added after this failure, and the last row was measured without it. In the gorge nearly every node was away, so it is met there.

**Test.** `tests/base/results/test_heavy_returns.py`, and the saved trial, which is now in `once_failed/`.

**Cost.** After such a return, windows that ended during the partition more often name those sources at first, and are revised.
Where under a quarter was away, the second cause remains, and [a small return can jam the mesh](small-return-can-jam.md). The rule for short windows was not tried on larger meshes. Nor was it tried to have a call ask each source for only its own span, or to drop repeats at the bottleneck.
