# A census after damage, and answers weighed in bytes

**The problem.** After [panes](panes-for-times.md), 8 of 14 hard trials were late, of a set picked mostly for having been late before. The guess was that the past took the channel from the present, and that hopping listings sent each hop again.

**Method.** Hard seeds of 900 nodes, without their rehearsed fault, one run each. Every 4 s we logged what live windows lacked, whom the base took to be within reach, and each fact, flood and order at the base.
A *drill* is such a seed's map and queries with three faults of its own: 150 scattered nodes sleep for 80 s, a district of 170 is cut off for 100 s, and 150 crash for 80 s.
**Runs are chaotic.** 9750080 gave 40, 34 and 21 late ends in three versions before this work. So only sums mean much, and most changes were measured only in groups.

## What the traces showed

| seed | what took the channel | why | now |
|---|---|---|---|
| 9750066, 9710206 | requests: 40 to 73% of the air for 90 s, and 3,000 of them in one trial | A district was cut off. Reports of broken links show only its edge, so some 200 of its sources stayed "within reach" for two minutes. In a round with sums, no call could name such a crowd | **D**, the census |
| 9710016 | digests: 7.8 of 21.9 KB in 70 s | The congestion window took each for 16 bytes. They had 90 | **G**, their size is learnt |
| 9710016 | the same | A crowd comes back a few at a time, and the excuse for a return began at the 51st. The first 50 were fetched ahead of the wave, for windows that could name them | **W**, those still away count too |
| 9710016 | hellos and pleas | 176 rebooted nodes waited 100 s for parents, behind the jam that they fed | **M**, a homeless crowd goes first |
| 9710134, 9710016 | copies of rounds that had come, up to 80 s old | A node kept a copy in every round for a neighbour that was long dead, and sent them all at its return | **P**, none once a flood has found a way round; **X**, none past its deadline |
| a drill of 9710134 | digests that nobody had asked for, up to half of the bytes | Sources that were just back kept them only where rounds are short | **J**, in every plan |
| a drill of 9710206 | nothing: 50 to 80 living stragglers got only source routes, through relays not yet known to be dead | A call asked at most 30, though these answers had 2 to 10 bytes | **R**, a call asks for up to 2.4 KB |

**The census** (`base/repair/census.py`) has no flood of its own. After more than four failures, a call that goes anyway also names the silent crowd. It gets no requests meanwhile, and whoever ignores the call is a suspect.
In 9750066 the base's picture was right 44 s after the partition, and not 104 s. Its requests from 1150 to 1180 s fell from 965 to 197.

R replaces a rule by the kind of window, and J a switch. `mending` now looks only at its own zone's orders.

## Measured

Late window ends, then waits over 45 s.

| seed | `920ef767` | D, G | and E, W, M, P, X | without E, with J and R |
|---|---|---|---|---|
| 9710004 | 1, 3 | 0, 3 | 0, 2 | 3, 9 |
| 9710016 | 4, 15 | 2, 12 | 3, 11 | 1, 9 |
| 9710134 | 3, 7 | 4, 6 | 6, 7 | 6, 11 |
| 9710206 | 1, 4 | 1, 2 | 1, 1 | 1, 2 |
| 9750066 | 3, 6 | 2, 5 | 3, 5 | |
| 9750080 | 21, 35 | 15, 26 | 34, 44 | 39, 44 |
| 9760058 | 2, 2 | | 2, 2 | 0, 2 |

| four drills, 180 window ends | late | over 45 s | over 30 s | all radios, J |
|---|---|---|---|---|
| `920ef767` | 8 | 16 | 42 | 5,043 |
| D, E, G, W, M, P, X | 5 | 9 | 38 | 4,976 |
| the same, and K | 7 | 13 | 45 | 5,003 |
| without E, with J and R | 1 | 11 | 32 | 5,008 |

**Each cause is gone from its trace, but on the seeds the late ends are about as many as before.** Both sets chose the design, so neither proves a gain. Two changes followed those runs:

- In 9710134 two censuses went into a channel that was full of the very batches that they stood for. None now goes while that round still comes in.
- G first learnt a rate for each round, which took long answers for thrice their size. 9760058 then had revisions after 600 s. It now learns a mean for each length of span.

## On unseen seeds

The first twelve hard seeds from 9810001, with 648 window ends. `7b968ed4` has other changes of the same day too, among them more patience on bursty links.

| | `920ef767` | `7b968ed4` |
|---|---|---|
| late trials | 1 | **2** |
| late window ends | 54, or 8.3% | **89, or 13.7%** |
| waits over 30 s | 85 | 108 |
| the same, in the ten that neither has late | 26 of 520 | 17 |
| all radios, J | 9,298 | 9,285 |

**So the aim of 1% is missed, and the sum is worse.** No run broke exactness. All 51 large saved trials hold. Both late trials have one cause, which the screening set did not have:
a base has lost its store, **the tree waits for the hellos, and the hellos wait behind rounds that have no tree.**

| seed | late ends | what happened | needed | the channel gave |
|---|---|---|---|---|
| 9810040 | 54, then 55, and revisions after 600 s in both | No parent is sent for over 400 s after a partition heals. Every round comes by detours, and hellos get a tenth of the bytes | all of the channel for stray batches, and some 25 KB of hellos | 250 to 400 B/s |
| 9810026 | **0, then 34** | Five replays in 140 s, where there had been none, each put the hellos off by 30 s. The tree came after 1900 s, and not after 1700 s | some 30 KB of hellos, beside the rounds | 150 to 250 B/s |

With this work but without the patience on bursty links, 9810026 has 29 late ends and as many replays. So this work is the likely cause, though not which part of it.
A thirteenth seed, 9810062, went from no late end of 104 to one, and was not traced.
The cure for both is to lay a first tree from the hellos that have come, or to learn parents from the waves. That guess was [tried, and did not hold](lost-store-lateness.md).

## Tried, and not kept

The switches are in commit `f1334c36`.

| | what happened |
|---|---|
| **E**: a census with any replay, however few failures are known | A branch of 294 living sources had lost one wave. They all said `Present`, their requests waited 15 s for that, and the window was late |
| **K**: a batch that a good link has given up is no copy, so it may merge in a round with sums | Copies are 11 of the 21 KB of batches in 9710004, and 5.9 of 8.7 in 9710134, so this looked like the largest gain. The drills show none. One true copy voids all that has merged with it |
| **S** and **I**: batches keep to the best neighbour, and one detour is in flight, so that more merge | One drill: 4 late ends against 3. The others were not run |
| Pings in place of requests to sources that were down, and excuses from one source on | For [the small return](../bugs/lateness/small-return-can-jam.md): 22 sources named, against 15 |

## Wrong guesses

- **That hopping listings were the load.** In no traced late minute did a hop's readings travel again. 9750066's late query is one of flags.
- **That presence is quick.** It is news, so it yields to every wave. In 9710206 its answers took 10 to 25 s.
- **That drills are cheap.** They take 100 to 170 s, over half of a whole trial.

## What is left

| | needed | the channel gave |
|---|---|---|
| **A heavy round by detours**, after a fifth of the nodes fail (9710134) | 7 KB as stray batches, for 3.5 KB merged | 130 to 300 B/s, so 35 to 55 s |
| **The whole mesh returns** (9710004). Windows of 45 s may not name it, and need three old rounds | 21 KB of batches | 360 B/s, so 58 s |
| **The base's good neighbours sleep** (9710112) | a wave of 160 B/s | 60 to 110 B/s |
| **8 KiB of RAM and eight mass failures** (9750080) | about 200 B/s of batches | 150 to 300 B/s |

- **A join moves in mid-window.** In 9750066 a listing is submitted beside the partition, and flags in windows of 45 s move to the base. It then lacks 30 s of the readings of 600 sources. Only windows of over a minute stay where they run. To hold shorter ones too would also keep them from [a cheaper plan](panes-for-times.md) for good, so they should run both ways for one window.
- **Relays do not yield the channel.** An old answer goes whenever its own node has nothing newer, and took a third of the air in 9710134. A relay could pause by how long its frames wait, but it cannot tell the past from what a live hopping window needs. That takes a bit in the request.
- **M and X are in doubt where a mesh is overloaded.** Both runs of 9750080 with them were worse than the two without. There a copy can be all that is left of a batch. They were not run apart.
- **Not tried:** a backlog that comes home merged, asking along two disjoint ways, and planning for the bad round.
