# A mesh that mends itself, and one call

The design was built in two passes. The first (`b4393341`) was a measured gain, but made five saved trials worse. [The second](#the-second-pass) traced those to a dozen wrong assumptions, and is in the product.
The sections before it describe the first.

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

## The second pass

It began with the first pass and the [range coder](range-coder.md). Each late window was traced: every 4 s, what it lacked of the sources that it could not name, their states, and what crossed the base's radio.
**In most of them the channel was idle.** The first pass had been built against overload, and had overshot: the base waited.

| the assumption | what the trace showed | now |
|---|---|---|
| One call at a time can serve a crowd, so a crowd needs no source routes | A call asks one thing. In 310, 641, 203 and `villages`, call after call fetched old rounds, and the one to 159 sources that mattered got nothing for 40 s | A crowd is of one round. Only live rounds are run again. Whoever is not named gets source routes |
| A call has one question, and a replay none | 1111: five sources, 45 hops away round an unseen wall, heard five floods that did not name them | Each frame has its own question. The few get one, also in a replay |
| A flood may ask any number for readings | 940002: 812 and then 871 sources, 12 KB each time at 400 bytes a second. Queues serve the earliest deadline, so those answers starved the next wave, which was then called in turn, for five rounds. **The mast was not the cause** | At most 120. More get source routes, which are paced, or are asked only for their presence |
| While a round's data keep coming, the rest is queued | 940112: 39 stranded sources waited 18 s, as a district's return brought in others of their round | For half of their time at most |
| A detour's cost teaches the nodes before a dead end | 216: round a loop of three, each learnt only the cost of the node before it. A district's answers to a roll call died there, one hop from the base | The receiver tells the sender its cost, and warns all neighbours at the second turn |
| What a dead end has taught may stand for 50 s | Fourteen hops: bad news travels, and good news does not. A node with a working parent sent late batches to its child | 12 s. A late batch goes by the tree unless it has to queue |
| Only a batch is worth parking | An answer wandered up and down the line until it was dropped | Any live evidence is |
| Ignoring two calls settles it | 113565 and 108412: a way had opened since, and nobody called for 20 and 56 s | A new way into the area renews the hope |
| Suspects are cleared when they are needed | `villages`: 160 sources spoke through six suspect relays for 50 s | One that is heard from behind suspects is pinged through them |
| A hole's readings are urgent | 2000035: after a pause of 219 nodes, they filled the air, although reports may name those | The hole goes alone, and many such sources are excused |
| A batch that was sent once may be a copy | In rounds with sums, 59 batches brought 90 sources, as copies travel apart | After an alert it is none, and the orphan does not report the parent again |
| The base knows who is dead | Source routes broke one behind the other | After damage they shun nodes that missed a round or a call. A border of over 30 is called, not probed |
| Only a train's last frame tells of the link | A busy link that delivered 38% passed for a fair one | Every lost frame counts |
| A neighbour that is heard just after it was given up was in a spell | It had been given up every few seconds for minutes, so returns made the air harsh | Not after three failures. Nodes that first try just before a return still do |

A base on a mast had [a bug of its own](../bugs/lateness/mast-jams-the-mesh.md).

### What each part gained

On the line of fourteen hops, 24 seeds, each change on top of those above it. Reports are first reports.

| | late windows | reports after 30 s | after 45 s |
|---|---|---|---|
| `8add9a97` | 0 | 34 | 3 |
| the first pass, with the first changes to calls | 13 | 97 | 37 |
| the few that are called get source routes too | 7 | 83 | 22 |
| a dead end is believed for 12 s | 3 | 47 | 12 |
| answers are parked | 3 | 47 | 12 |
| late batches by the tree, a parked copy tries a neighbour that it hears, warnings of dead ends | 0 | 38 | 5 |

On 24 tight trials and scenarios, all tuned on, the first pass had 32 late window ends and 72 waits over 45 s. With the coder, crowds by round, the limit of 120, pings through suspects and holes that go alone, it had 9 and 23.
Those were not measured apart, nor were the later changes, each of which rests on its trace: a large trial takes two or three core-minutes, and one run of it says little.

`gusty` was not moving its tree for a reason in repair that could be found. With the coder, its ten hottest radios spend 100 mJ on parents and their replies, as they did before the first pass.

### What failed in it

| tried | what happened |
|---|---|
| Small answers change neighbour after five tries, in harsh air | On 32 runs of eight bursty trials, waits over 45 s rose from 22 to 38, and energy by 10%. So copies hurt even when they are few and short |
| A flood's repeats 1, 2 and 4 s apart, to outlast a spell | No gain on the line: 50 reports after 30 s, against 47 |
| A `Status` in every answer of presence | 120: hundreds of them in a storm, and 36 late reports. Now only a roll call gets it |
| Taking a wave as a sign that its relays are alive | Rejected on paper: an adopted orphan would clear its dead parent |
| Counting the air as full when the base's radio is never idle | It changed nothing. Behind one relay in a crowd, the base's own link is often idle |
| Freeing the congestion window of requests whose deadline has passed | A wrong guess: the window was empty |
| The backlog as merged batches | Rejected on paper. On `villages`, 20 rounds of 240 sources are 12 KB as waves, and 6.5 KB as one long series from each |

### The saved trials

| attempt | newly late, or later than allowed |
|---|---|
| 114 of the 126 | 10844 |
| 106 | none, but 1111 was late in two side runs, and 246379 in one |
| all | 216, 940025, 940116 |
| all | 940012 |

Each was traced, and led to a change. In 940025 a report named a partner that was only suspected, in place of a source that had been found cut off minutes before.
**The last change is unmeasured, and 940012 holds partly by luck.** A call for batches now has one frame, because two put 2.4 KB on the base's air, where source routes to the same 116 sources take 0.8 KB.
But no other saved trial ever sent two, and the deeper cause remains: a source with a hole in a long pane can make no batch, so it answers such a call, and every round, with raw readings.

Nine of the eleven trials that were late now hold. 940116 and 952036 are as late as before.

### Still open

- **A wiped base and a crowd far from the base have no design of their own.** A few dead nodes are still probed in every round. A neighbour could keep that watch instead, and speak only of a return.
- Rounds with sums cannot be run again, so after a mass failure they come home raw. That is what makes 940112, 940116 and 2000286 tight.
- Chains of a dozen hops with 30% loss in spells of a second take 10 to 30 s for a round trip, and a window that ends within a round has lost up to 28 s before it is opened. Eight such saved trials, with four other seeds each, were late in 0 and in 2 of 32 runs.
- An answer still runs out of setbacks in a dead end of four or more nodes that have all just lost the same neighbour. It is then asked for again.
- Repair is not smaller. Repair, health and the round have 2,590 lines, against 2,344, though that includes several gateways.
