# Zones

[docs/zones.md](../../docs/zones.md) says how they work. Figures are from one seed, on a busy machine.

## The problem

**A district does not grow with the mesh.** The largest has 303 stations on `front-gateways` (900 nodes), 610 on `shire` (3,000) and 320 on `province` (10,000). All that grew treated the mesh as one:

1. **The plan.** `province` needed 41,282 bytes for its first query, of 32,754, so every query was refused. `shire`'s 19,616 bytes took 180 s to spread.
2. **Floods** crossed the whole mesh, and their causes grow with it, so their cost was quadratic.
3. **The tree.** A thorough search was held back for 30 ms a node, which is 300 s at 10,000, and no tree was mended meanwhile.
4. **The scheduler** had one congestion window, and one phase of the round, for all gateways.

Before that, links were made sparse (`planner/quality.py`). Six ways of making a mesh gave the same numbers as the dense code on 600 random surveys.

| CPU seconds, dense / sparse | `front-gateways` | `shire` | `province` |
|---|---|---|---|
| the mesh from its hellos | 0.008 / 0.005 | 0.028 / 0.019 | 0.27 / 0.08 |
| the mesh as admission takes it | 0.06 / 0.02 | 0.80 / 0.07 | 12.1 / 0.33 |
| MB of links in a snapshot | 3.3 / 0.14 | 36 / 0.5 | 403 / 1.7 |

| as one zone | `front-gateways` | `shire` | `province` |
|---|---|---|---|
| pairs of the first query that straddle two districts | 6% | 5% | 8% |
| CPU seconds for a first tree, with ten queries | 0.5 | 3.4 | 13.9 |
| and for a round's adjustment of it | 0.08 | 0.2 | 0.9 |

As one zone, `shire` admitted 118 of its 120 queries and lasted 293 days, without the range coder.

## Choices

These were judged on paper, except where a figure is given.

| question | chosen | instead of | because |
|---|---|---|---|
| where zones are kept | a function of the fleet's history | a table in the store | a base with an empty or old store must find the same ones |
| their size | districts taken together, up to 1,000 nodes | one for each gateway | a lost gateway then mostly strands nobody: 3 of `province`'s 15 zones lose all theirs when half the gateways fail. The longest plan is 17,048 bytes, for 400 queries |
| a partner in another zone | one more bit, which no batch covers | the neighbour's border in each directory | the join needed no new rule, and a new node seldom changes its neighbours' plans |
| how a node learns its zone | from every dispatch | from one order | any repair then corrects it, with nothing to be owed |
| a zone with no gateway | stays a zone | moves into its neighbours | a whole plan costs the worst node about 2 J, as much as two hours of rounds |
| frames | a heading of their own kind | a field in each message | a mesh of one zone sends the very same frames |

## What the loss of gateways taught

The bench was `shire-damage` with its first 12 queries, and its five large faults within ten minutes. One zone of 466 nodes loses its only gateway, and then two more wires are cut.

- **A roll call is the wrong flood for it.** Its answers were 4,400 packets in ten seconds, just when the stranded waves needed the air. A replay turns the gradient as well, and asks nothing.
- **Mending the tree was worse than leaving it broken.** The gateway's 15 children are neighbours, so all took one shortest way out. Their batches merged into packets of 1,279 and 788 bytes, which took 2 s a hop, and had not come
  after 27 s. The base then called for the whole round again, in two rounds running. Now the district is laid afresh at once.
- **New parents waited for quiet, which only they could bring.** In the full scenario they went 150 s after the cut, and 24 first reports named reachable nodes.
- **The gateway's children took themselves for cut off,** and kept the next round's batches, because no flood had come *since* they found it dead. But the flood is how they find that.
- **A flood that went into a cut wire** left a gap in the zone's count, so 500 nodes said that they were back. The replay now takes its number.
- **The tree search took a stranded source for twice as dear as another,** where it was four to eight times, and so laid one trunk for most of a zone. It now goes by the sizes of the full batches that have come.
- **Hosts were swamped.** One zone carried five zones' floods, five copies a node in ten seconds. Calls for nodes that have long been silent now stay at home.
  A longer wait before a host's copy gained little by itself (0.6 copies a node, then 0.57): with a dozen neighbours, to wait for three copies suppresses few.

| the bench | promises | days | J | longest wait for the two windows after the first loss; the second |
|---|---|---|---|---|
| a roll call for each zone, `c6dda970` | hold | 63 | 1,110 | 37 s; 41 s |
| a replay and fewer hosts, `a9599e16` | hold | 64 | 1,000 | 43 s; 56 s |
| districts laid at once, and digests, `70c260d7` | hold | 95 | 583 | 21 s; 53 s |
| stranded sources priced by their measured batches | hold | 110 | 538 | 20 s; 29 s |

From the second row on, unfinished changes to repair and to the coder were merged in, so no row isolates one change. Digests alone more than halve a quiet round. The replay by itself showed no gain in days.

## Bugs that the tests found

- **One zone in sixteen never fetched its first plan.** Its gateway advertises it before any node knows its zone. A dispatch then makes a node compare plans, by four bits of the checksum, and those of no plan are 0.
  Two zones of five drew that at once. `test_a_node_that_has_just_learnt_its_zone_fetches_the_plan_whatever_its_checksum`.
- A zone with only relays divided by its number of sources: trial `5000018-gateways`.
- A plan written afresh after a node was added lacked that node, as its directory had lost the zone's number.
- The zone was first folded into seven bits of the check of the plan's header in flash. A power cut could then leave a valid header of another zone. It is now under the whole check.

## Measured

By the referee, for seed 1. All but the first row had digests, and the unfinished work on repair and on the coder.

| | admitted | promises | days | the aim |
|---|---|---|---|---|
| `shire`, with long joins at the base | 118 of 120 | two refusals for energy | 379 | 400 |
| `shire` | 120 | hold | 277 | 400 |
| `shire-damage`, before the measured prices | 120 | 29 late reports, and 3 summaries that leave out reachable nodes | 110 | |
| `province` | 400 | hold | 254 | 450 |

`province-damage` was run only to 1,530 s, without digests, and was not judged. The two windows after the loss of half its gateways named nobody as `late`.
Four of its zones by themselves, with 2,415 stations, their faults and the first 12 queries, lasted 244 days by the simulator's own count.

With digests `shire` spends less in all (357 J against 398), but the neighbours of the gateways under a storm spend 1.7 times as much, nearly all on waves. The tenth hottest spends 87% of what the hottest does,
so the first guesses were that the tree had little to give, and that a zone under a storm wanted another placement. The next section finds more in the tree than in placement.

## Why `shire` fell from 379 days to 277

**It is one query, `runoff_excess`, which the earlier run refused.** It sums over pairs for which `r.mm > 2 * (100 - s.saturation)`, in ten minutes by the minute. So each source near rain sends a bag of the whole window once a minute,
at 87 bits, and each reading is in ten bags.

The run's waves were decoded, and the bits of each part counted. These are bits sent in the mean round, from 900 to 2,700 s, without headings or retries.

| | node 88, the hottest | the mean of the 8 hottest | into all gateways |
|---|---|---|---|
| bags of `runoff_excess` | 749 (55%) | 692 (54%) | 29,267 (49%) |
| tuples of short joins, still held for a partner | 297 | 468 | 18,541 |
| readings that the base wants | 246 | 77 | 7,677 |
| all other digests, with those of `runoff_extent`, the other refused query | 7 | 10 | 457 |
| slices | 0 | 0 | 5 |
| results, sets and the rest | 60 | 36 | 3,569 |
| all | 1,359 | 1,283 | 59,516 |
| of which digests with a partner in another zone, by their share of each section | 29 | 73 | 3,405 |

So slices, and digests at borders, are not the cause. Tuples at borders were not counted apart.

**On a small mesh.** Each of the two hottest zones was cut out, with its gateway as the base, its readings, its history and the queries that touch it. The code is `8b914a6c`, which differs from the full run's in repair and the coder.
Days are the simulator's own count, on seed 1 unless two seeds are given. Admission only warned. Joins were forced to the base by a patch to `_place`.

| days (radio J) | zone 3, 465 nodes | zone 6, 523 nodes |
|---|---|---|
| as before: no digests, and neither refused query | 454 (63) | |
| `auto`, with all but `runoff_excess` | 450 (62) | |
| `auto`, with all | 332 / 332 (88 / 89) | 316 (66) |
| `runoff_excess` at the base | 346 (77) | 323 (77) |
| not landed: only sources under the storm weigh in full on the tree, `b8bf3065` | 352 (86) | |
| not landed: that, and the tree follows only active or usual pairs, `ce4adf60` | 381 / 373 (84 / 84) | 342 (70) |

The one query takes 26% of zone 3's days, where `shire` lost 27%. The 381 is from a draft of `ce4adf60`, which applied the rule without its condition.

**`auto` chose 2 to 4% worse than the base,** which is near the noise of one seed. But its prices are far out:

- It puts all the joins at 3,951 bits a round with this one by digests, and at 40,139 with it at the base. The run had 59,516.
- The size of a bag is right, at 85 bits. But `reach_of` expects 10% of them to reach a gateway, and about 70% did: 675 a window, of 964 sources with rain at them or at a partner.
  It measures from node 0 alone, and from the nearest gateway would give 22%. Neither that nor 100% changes any choice.
- The history is far drier than the run: 37 sources have a bag in its mean snapshot. So the season's forecast is 615 days with the query and 625 without, and says little of this weather.

**The tree stops seeing the storm once digests are weighty.** `load_of` then takes 2,973 sources to hold 30 bits each, even in dry weather, and follows the pairs of all 75 joins: 10.4 partners a source, where the bags have 3.7.
`ce4adf60` lays the tree for the weather of the moment if all the weighty digests have a lead. It gains 8 to 15% here. With it, and [a better code for bags](digests.md#bags-that-overlap), `shire` lasts 400 days.

**Unconfirmed:**

- The run of 379 days was not decoded, and the 1.7 times was not divided between the bags' own bytes and the worse tree.
- Not tried: to send only a bag's newest minute, or to leave out the bags of sources whose readings reach the base anyway. Some 740 tuples reach the gateways in each round.

`meshjoin trace` showed no batch of the full run. With the unfinished repair a node ignores a plan from a neighbour that is not known to hear it, and so did the reader. The plans were taken from the run's store instead.

## The plan for a lost district came too late

At `d8a9bce5`, `shire-damage` had 23 late reports and `province-damage` had 32. All were of the windows that end at 1,500 or 1,530 s, after wires are cut at 1,471 s.

**The first guess was that one gateway cannot carry three districts. It can.** In `shire-damage`, node 0's channel was full at 18,900 bytes in 30 s. On the new tree, a heavy round takes 8,900.
But the search for that tree was allowed 8 ms a node, and exits had joined all 3,006 stations into one region. So the plan came at 1,502 s, just after the heavy round had set off on the old tree.
Each cut gateway had to send 3,400 to 3,800 bytes on by detours. The base asked for them again, while it also sent a thousand new parents.

| annealing passes, on `shire-damage` | 0 | 1 | 2 | 4 | 24 |
|---|---|---|---|---|---|
| CPU seconds, not compiled | 0.2 | 0.8 | 1.1 | 2.4 | 9.5 |
| the hottest node's modelled mJ in a round | 185 | 115 | 123 | 119 | 119 |
| all nodes' | 18,923 | 18,392 | 18,139 | 17,862 | 17,809 |

So `Effort.RESCUE` makes one pass, and is allowed 1 ms a node. The largest region of `province-damage` has 8,459 stations. One pass takes 8.4 s there, of 9.8 s allowed. Two took 11.9 s.

These waits are from runs that were forked at 1,465 s, each with another seed for the losses.

| the wait of the windows that end at 1,500 s | `shire-damage` | `province-damage` |
|---|---|---|
| as before | late, late | late |
| a quick plan that only mends the tree | 49, 55 s | late, late, 59 s |
| 24 passes, as if they took 3 s | 27, 28, 34 s | |
| two passes | 26, 28, 30 s | 47, 48 s |
| one pass | 26 s | |

| whole runs with one pass, by the referee | promises | days, before and after | J, before and after |
|---|---|---|---|
| `shire-damage`, seed 1 | hold | 110; 130 | 1,828; 1,422 |
| `shire-damage`, seed 2 | hold | after: 119 | after: 1,327 |
| `province-damage`, seed 1 | hold | 137; 119 | 4,516; 3,980 |

These runs came before bags were coded as changes. The fall in `province-damage`'s days was not traced.
Its aim of 180 days allows the hottest radio 1.9 J. Before the change, that radio spent 2.7 J: 0.8 on waves, 0.6 on batches that travel outside a wave, 0.5 on detours and 0.5 on floods.

## The search never moves a subtree to another gateway

`Tree._moves` needs the old and the new route to meet, and routes to two roots do not. So each district keeps the borders of the shortest forest.
On `province`, the 13 neighbours of the hottest gateway are within 14% of each other, but two gateways of one zone can differ fivefold.

`470fc269` counts all roots as one node. With it, `front-gateways` lasted 513 days (518 in an earlier run without it) and `scatter-gateways` 396, and both kept every promise.
It was taken out again. It showed no gain, and in four cases of `test_gateways.py` a gateway was left with under two nodes after a return.
It could not help the hottest gateways of `shire` and `province` either, as each is alone in its zone.

## Fresh seeds

Of the small seeds 7100001 to 7100200 with gateways, 197 kept every promise. The other three named reachable sources.

- **7100017 and 7100044 are fixed.** A partition left sources on the far side from their zone's gateway. No window needed them for over a minute, so their first call counted as one for the long dead, and stayed inside the zone.
  That minute now runs from the first call.
- **7100162 was [mended later](../bugs/lateness/gateway-forgets-its-stamp.md).** A wiped gateway gave the plan to four nodes that were cut off with it, and crashed as they began to fetch.
  It came back with the mesh's stamp for that plan, and they take none of its chunks. The likely cause is that it had first stamped the plan afresh, so they wait for a later stamp.

A run of `province` also crashed: `node/untimed.py` looked up the table of a partner in another zone. Such a tuple now keeps its times. At `a20c3651`, by the referee, `province` keeps every promise and lasts 385 days (seed 1), and `shire-damage` 119 (seed 3).

## Left open

**A batch loses its link's model at the border.** Beyond an exit it goes in full, and acknowledged: 1,100 to 2,300 bytes a round for the stranded zone, where a zone of the same size with a gateway, in other weather, sent 120 to 800.
That is half of what the hottest relays spend. The exit could code against the base instead. But the base would then lose that zone's rounds at each restart, and after each lost packet, until it had told the exit.

A base that starts calls every zone at once. Zones share one series of stamps, which allows 100 dispatches a second in all. Their repair runs in the base's one process, on arrays as wide as the mesh.
