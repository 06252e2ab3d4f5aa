# A mesh that mends itself, and one call

**This design is not in the product.** It is a measured gain on unseen hard trials, but it makes five saved trials worse, makes `villages` late,
and lengthens no scenario's life. It is commit `b4393341`, an ancestor of this one. See [where to go on](#where-to-go-on).

**The problem.** Under wide damage, large meshes name sources that could be reached. The base repairs everything from afar, and its orders fill the links that the answers need.

## The bytes and the capacity

From traces of late trials, in which everything that was sent to or by the base was counted for each 5 s.

| | |
|---|---|
| what the base takes in, at best | about 800 bytes a second. Under damage 300 to 500, and through one poor link 150 to 250 |
| a wave of 900 nodes | 0.2 to 3 KB for listings, and about 6 KB with totals and flags over neighbours |
| so a heavy wave needs | 12 to 20 s under damage, and 30 s through one poor link. There is time to carry it once, and not twice |
| a batch of one source, by itself | 15 to 25 bytes |
| a call | 900 to 1,400 broadcasts for each frame, and 5 to 10 s |
| naming 150 scattered sources of 900 | 75 bytes at least, which is more than two frames hold |

**A wave is seldom lost. It is slow, or it is stranded.** So the first aim is to bring the original home, merged, and asking again comes second.

## The design

| part | what it does | where |
|---|---|---|
| adoption | The first node on a detour that is still gathering the round joins the batch into its own wave. A node closes each round once, so no loop can form. It needs no message, no rank, and no knowledge of the root, so it suits any number of gateways | `node/collection.py` |
| merging | Batches of a round that meet in a queue are merged and joined. A source that both cover is carried once. In a round with sums they must be disjoint, and a possible copy travels apart | `node/join.py`, `waves.py`, `detours.py` |
| one order | Every queue serves the earliest deadline, then news, then what is past its deadline | `net/urgency.py` |
| change of neighbour | after 4 s of silence, with no verdict. A neighbour in doubt gets single frames, and no wave | `net/link.py` |
| one call | A flood that has stranded waves replayed, has a crowd make its batches again, or asks for readings. A table of five states says who is cause for one | `base/repair/calls.py`, `pages.py` |
| numbered floods | A node that has missed one says that it is back. So a dead crowd is not probed, and costs one frame's flood in a round | `net/flooding.py` |
| orders at leisure | Parents go only while no crowd is lacking | `base/repair/scheduler.py` |

It deletes `escalation.py`, `flooded.py`, roll calls for damage and for healing, cohorts, and the rules for jammed, planless and stranded waves.
It is **not smaller** yet: repair, health and the round go from 2,344 lines to 2,255, and `net/` with `node/` from 4,099 to 4,382. Parking, setbacks and the downlink all remain.
The formats of `Packed`, `Beacon` and `FloodedRequest` change.

## Measured

Thirty hard seeds **with no mast**, none of which was traced or tuned on; 975 window ends. Each design was run on them once. The last column is a 95% interval for the whole design's change.

| | the product | the nodes' parts alone (`aed96549`) | the whole (`287eda28`) | change |
|---|---|---|---|---|
| late trials | 5 | 7 | 3 | -5 to 0 |
| late window ends | 29 | 20 | **4** | -51 to -4 |
| waits over 30 s | 62 (6.4%) | 56 | **31 (3.2%)** | -61 to -4 |
| waits over 50 s | 33 | 26 | 10 | -44 to -5 |
| hottest radio, mean in mW | 3.38 | 3.11 | **2.90** | -22% to -7% |
| all radios, mean in J | 576 | 565 | 490 | -21% to -10% |

The nodes' parts are the first four rows of the design, under the old base. **By themselves they show no gain in lateness** (-24 to +3 late ends). The call was not measured without them,
nor was any of the four by itself on these seeds. The product's 29 late ends lie in five trials, so the first rows rest on few incidents. All three fail seed 2000133 by refusing a query.
The product was run before a later change of one bit in some batches, which both designs have. `b4393341` differs from `287eda28` by merges, documents and tests.

| days, by the referee, seed 1 | `tarrow` | `scatter` | `chaos` | `gusty` | `villages` |
|---|---|---|---|---|---|
| `26dd028`, as published | 534 | 177 | 208 | 325 | 98 |
| the whole | 539 | 173 | 207 | 307 | 91, and **late** |

To repeat it, draw the trials at `73c7fcd4`, since a rehearsal's fault depends on the traffic. They are the first 30 hard seeds from 2000001 that have no mast.

    for n in 008 022 032 035 057 074 087 109 130 133 145 147 148 151 162 167 172 194 198 211 221 224 227 251 264 274 275 277 286 292
    do meshjoin swarm --full-size --seed 2000$n --save held --json; done > before.json
    meshjoin swarm --hard --replay held --json > after.json          # with the design
    meshjoin swarm --compare before.json after.json

A set takes about 100 core-minutes. This one has now been used for a decision, so judge the next version on `--hard --first 3000001`, masts included.

## The saved trials, at `287eda28`

| | trials |
|---|---|
| late in the product, and hold | 120, 12055, 31333, 940012, 940036, 940126. They were saved for failing, so any change of traffic mends some by luck |
| still late, and no worse | 940112, 940116, 952036 |
| **worse** | 940002 (a mast: 19 late reports, where 5 are allowed), 940003 (772 broken promises, where 494 are allowed). Neither was traced |
| **newly late** | 216, 310, 246379 |
| hold, as before | the other 112 of 126 |

| what is late | cause, from its trace |
|---|---|
| 310, and `villages` at 3420 s | **A call asks for one thing, and picks the earliest round.** After a district's return, long windows lack old rounds of a crowd, which their reports may name anyway. Call after call fetches those. The sources that may not be named wait: in 310 a single one, which gets no source route because it counts as part of the crowd |
| `villages`, besides | Relays stayed suspects for 50 s after their return, although waves came through them, as a batch shows only its sources to be alive. The roll call for healing used to clear them |
| 216 | Beside three partitions, 23 more sources came to be needed 40 s into the deadline. The calls for them were passed on by few nodes, and source routes did not bring them in time |
| 246379 | In 30% loss with bursts, 29 sources lacked many overlapping windows before the tree was laid. Each was asked both by routes and by calls, and three came too late. The product holds it narrowly |

Two slow stories fail. `test_fourteen_hops_are_on_time_when_losses_come_in_spells_of_three_seconds` has four late windows, and was not traced.
`test_only_the_dead_are_called_unreachable...[8000]` fails because no living source is named late any more, which it takes for granted. Tests outside `node`, `net`, `wire`, `gateway`, `stories` and the base's repair and health were not run.

**Why `gusty` falls.** On seeds 1 to 3 it lasts 307, 299 and 323 days, against 325, 313 and 331. The total energy is 1 to 2% lower on the two seeds compared. On seed 1, the ten hottest radios spend 200 mJ on orders of parents
and replies without readings, against 103, which is most of the difference. So the tree is moved more often. Why was not found.

## What failed, and wrong guesses

All on tuning trials: saved ones, hard seeds from 1000001, and *drills*. Each is one run, so these are signs and not measurements.

| tried | what happened |
|---|---|
| Running the round again as soon as a crowd is missing (`f34ef1d5`) | Much worse where the channel is short: 940116 went from 1 late end to 5. The original was still queued, and the two seldom meet in one queue, so merging does not save it |
| Changing neighbour after five tries (`bd5577aa`), and after 2 s | In bursts it is often only the acknowledgement that is lost, so copies multiplied: about half of the sources that reached the base were repeats. `gusty` lasted 259 days at 2 s, and 315 at 4 s |
| Merging possible copies in a round with sums | The base counts only one of two sums that overlap, so a copy voided whatever had joined it. 940112 had 6 late ends, and 3 once copies were marked |
| Not counting a change of neighbour as a setback | A node whose radio was off passed the same batches from neighbour to neighbour for six minutes |
| Calls that name no suspects, and rely on their saying that they are back | A node that was wrongly suspected has missed no flood, so it stayed silent, and was named |
| A call for every few sources that are overdue | 37 floods on half of `scatter`, against the product's 21. With fewer, and single frames to the dead, `chaos` went from 192 days to 207 |
| Taking a repeated source out of a batch at the bottleneck | Rejected on paper. Its partner has been released, so a later merge would lose their match |
| Drills: a trial cut to 1,320 s, with four large faults | Hardly cheaper, and the product is late in only 1 of 12. Single large faults are survived. Lateness needs faults that overlap, most often a return. Smaller meshes with slower radios were not tried |

## Where to go on

Because the design is an ancestor, merging the product into it would undo it. Apply it as a patch:

    git diff 91ba9d68 b4393341 | git apply --3way

1. Let a call serve the sources that may not be named before old rounds, and always give the last few of a window a source route. Take a wave that came by the tree as a sign that its relays are alive.
2. Trace 940003 and the line of fourteen hops. Both have long bursts.
3. The backlog still goes raw, by source routes: about 45% of the hottest radio on `villages`. A district that was cut off keeps its batches only until their deadline, and has no replay from flash.
4. Returns are mistaken for bursty links. Trials with no bursts were often in that state after a mass return, and every failure then takes 7 s to find.
5. A relay ranks by age, and cannot know that a crowd may be named. After a pause, stale batches and the raw readings of sources with holes took the channel from the live wave. A call could say which spans matter.
6. **A mast, a wiped base and a crowd have no design yet,** and seed 950020 was not run. In 940002 the base on its mast sent and received 140 to 420 bytes a second. Each frame to it books an acknowledgement that silences the whole mesh,
   so a relayed flood is worst there. But such a base reaches every node in one frame: let nodes take a call from it directly, and pass nothing on.

Tests that the design deletes, with what they tested: `test_flooded.py` (replaced by `test_calls.py`), and those of jammed waves, backed-up answers, brief and healing roll calls, and orders that go at once.
Those of late batches, merged detours, an orphan's order, a slow crowd and a poll after a detour now expect the new behaviour. No independent check has seen these changes.
