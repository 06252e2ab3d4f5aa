# Rolling joins in the mesh, by digests

The first version, `8aa82e15`, was kept out of the product because it left out a source that was cut off. [Slices](slices.md) mend that.

## The problem

Hydrologists ask in windows of ten minutes to a day, which hop. A tuple holds a window's raw readings, so only tumbling windows of up to a minute were joined in the mesh.
For any other, every reading that passed its own filter went to the base. With the range coder, `totals-long` lasted 344 days where the same sums in 30-second windows lasted 544,
and two of the five questions of `rolling` were refused. After a fault, hours of readings were fetched.

## Results

Days by the referee, with every promise holding. The last version is `e69ee634` with the repair and the coder of `347a93c2`. Its third seed, and `rolling`'s second, were run after [bags were coded by their changes](#bags-that-overlap).

| | before, seed 1 | `8aa82e15`, seeds 1 / 2 / 3 | with [slices](slices.md), seeds 1 / 2 / 3 | target | `joined_in_mesh`, seed 1 |
|---|---|---|---|---|---|
| flags-sliding | 485 | 557 / 579 / 581 | 569 / 596 / 581 | 620 | 0.57 to 0.98 |
| totals-long | 344 | 554 / 535 / 552 | 549 / 551 / 544 | 570 | 0.48 to 0.97 |
| crosscheck-sliding | 297 | 544 / 561 / 547 | 558 / 561 | 520 | 0 to 0.59 |
| heavy | 229 | 390 / 396 / 392 | 391 / 382 / 396 | 400 | 0.72 to 0.89 |
| rolling | 460, with three of five queries | 517 / 512 / 518 | 428 / 447 / 446 | 480 | 0 to 0.60 |
| totals-ragged, which has no rolling join | 544 | | 540 / 536 / 539 | 560 | 0.95 |

With the faults of `totals-chaos`, `flags-sliding`, `totals-long` and `rolling` keep every promise on seed 1, at `ac026124` and with the mesh's code of `cd39c905`.
The 105 even seeds of the swarm that were run, from 1,000,000 on, have rolling joins and ragged sensors, and broke no promise.
Nor did 131 from 2,000,000 on, at `d8a9bce5`. Of 200 from 2,000,400 on, with the mesh's code of `cd39c905`, none had a wrong row. Seed 2000690 had one late window, of a listing, which was not traced.

On seed 1 of `flags-sliding`, two neighbours of the base spend 0.109 mW, and no other node over 0.089, which would be 596 days. No move of the tree relieves them.

## What each change gains

Days by the referee, on seed 1. Each row adds to the one above, unless it says otherwise. One seed is good to about 2%: the tree that the search happens to find moves it that much.

| | flags-sliding | totals-long | heavy | rolling |
|---|---|---|---|---|
| the range coder and the new repair, cf6469f4 | 485 | 344 | 229 | 460, three queries |
| digests for the long and hopping joins | 566 | 486 | 364 | 474, four |
| four changes that were run together, and are told apart below | 597 | 557 | 372 | 510, four |
| the base joins by digests too, so admission takes the fifth query | | | | 507, five |
| not taken: a sharper soft maximum in the tree search, a5f56886 | 601 | 555 | 372 | |
| not taken alone: the tree follows only the joins with most of the bits | | | 346 | |
| that, and it follows them whether or not they seem active | | | 388 | |

The first digests had a bug that lost flags in `heavy`, so its 364 is a little too good. The four changes, in bits into the base in a round:

| change | before | after |
|---|---|---|
| short flags by digests too, and flags coded against the window before and the other joins' | flags-sliding: 1,139 in all | 843 |
| totals that are seldom due, coded against a neighbour's | rolling: 1,207, and 276 of digests | 762 together |
| a link remembers who spoke when a seldom join was last due | rolling's sets: 395 | 246 |
| the tree is laid for the digests' real sizes | totals-long: the hottest node spent 1.49 times what the twelfth did | 1.08 |

The sharper search cut the *modelled* hottest radio by 30%, and that was a wrong lead: in runs it gained nothing, and cost up to 4% more in all. On `totals-ragged` it gave 538 days against 544.
The tree's worst fault was another. It followed only the pairs that seemed active, by the values that the base had seen, and with digests the base sees none.
To code `totals-ragged`'s sums as sections took them from 793 bits to 723. That is too little to change the frames of every short workload for.

## The floor

A radio that is never used gives 758 days. A relay with two children that each send three bytes in every round spends about 0.058 mW on frames and NACKs, which is 644 days.
A tree over 900 sources, at most 19 deep, has hundreds of such relays. The hottest nodes of `flags-sliding` and `totals-long` are now just those, with two children and waves of 14 and 30 bytes.
So even digests of no size would leave `flags-sliding` within 4% of its target of 620. What is left is fewer rounds and fewer NACKs. In `totals-long`, bags are 57% of the bits, at 74 to 92 each.
`heavy` is still bound by the bits into the base: a third are tuples, and a quarter the digests of its join over 300 m.

`rolling` is bound by its rounds of five minutes, which bring the base 6 to 7 KB in the storm, where the others bring 600 bytes. A quarter of all those bytes come in batches that travel by themselves.
In the waves, slices are a sixth of the bits, and digests that never met their partners another. Only [longer slices, or none](slices.md), meet its target.

## Bags that overlap

`shire` lasted 277 days, and [half its bits were bags](zones.md) of ten minutes, sent once a minute. A link had the same source's last bag for nine in ten of them, but used only its length and first value.
A bag is now coded as the readings that have left that one and those that have entered (`wire/bag_code.py`). On the recorded waves into the gateway of zone 3, that took a bag from 100 bits to 30, and a round from 13,511 to 8,897.

| days (radio J), seed 1 | zone 3 by itself, by the simulator | `shire`, by the referee |
|---|---|---|
| before | 338 | 277 (357), on earlier repair |
| the tree is laid for the storm, `ce4adf60` | 397 | |
| and bags are coded by their changes, `cd39c905` | 441 | 400 (286) |

Without the query that has the bags, zone 3 lasted 450, so little is left there. The tree's rule leaves `heavy` and `rolling` at the same days.
To send only a bag's newest minute would be smaller still, but a relay would have to keep the rest, and a moved branch would lose it. The planner still prices a bag whole.

## The design, and what else was weighed

| choice | taken | not taken |
|---|---|---|
| kinds of digest | one form, a GROUP BY over a source's passing readings. A bit, a peak, a range, a sum and a bag are cases of it, and several columns and NULLs need nothing more | five kinds, each with its own code and join |
| sums | the term of the two means, times the number of pairs, in exact fractions | terms split into products at the base, which needs more code in the plan |
| a source with holes | stays in the batch, and its holes go to the base | stays out. Its partners' digests would then travel all the way for a whole window after each reboot, and after a stop of the mesh every digest would |
| dormant followers | all speak when a seldom join is due. For others they go on speaking, but only when it is due | awake in every round until the window has passed: an hour for each shower |
| the link's odds | learnt afresh in each batch. Only the window before's section is shared | learnt across rounds, which needs the two ends to agree after a poll |
| a flagged source's digest | is held like any other | dropped, as no further match can matter. It would save about 75 of flags-sliding's 624 bits, but pairs would then never be joined. Not built |
| `DISTINCT` pairs | a flag for each pair, in rolling windows only | in short ones too, which would move every saved trial |
| listings | digests show who matches, and the base asks for those readings | raw tuples in hopping windows. Not built |
| reading the log | slabs of the square root of the hops, and a binary search to the window's start | a digest for each hop: 1,440 of them for a day by the minute |

Six hours by the minute read under an eighth of the flash that they would without slabs (`tests/node/test_digests.py`). The emulator charges nothing for reading, so the planner's price for it is an estimate.

A listing by digests takes a request for each match in each round. The saved trial 110147, with bursts and 30% loss, went late on that, and a drawn mixture that was forced to `path` lasted 205 days against 500.
So it is done only where history shows few matches, and never in harsh air. At first forced strategies were exempt, and the saved trial 113565 had five late windows.

## What it costs

**The base has less of a source that is cut off:** its [slices](slices.md), where it used to have its readings up to the last round.

**A source with a hole is named more often:** whenever it shares a batch with a partner, since the base cannot see that the partner had nothing.

## The slow path

A request can ask for the digests and subtotals of the windows that end in its span. It says so by a span that runs back, so other requests keep their bits. Readings still settle everything:
a source with a bag that no answer can hold is asked for those, and the base makes the digest.

The saved trial 246379 went late, in a district that joins through a thin chain in bursty air. Its readings were being fetched round by round for other queries, and it was asked for digests as well.
That doubled each answer, and a call for both made sources repeat readings that were still on their way. Now a source of which the base lacks at most a minute is asked only for readings, and no call repeats any.
The trial holds again, by 2 s where it had 5. It is [close to the deadline on any code](lateness.md): on the way, a plan that was 23 bytes longer made it late before any digest was asked for.

## Placement by cost

`planner/choice.py` minimises the bits into the base over snapshots of history, weighted by how much passes in them. It runs only if some join is rolling, so that other workloads keep their frames.
Forty queries on 900 nodes take 0.25 s. On 30 drawn mixtures of 40 to 120 nodes (`drawn_mixture` in `tests/planner/drawn.py`, seeds 1 to 30, at `ac026124`), which it was not tuned on:

| | within 5% of the better of `path` and `at-base` | its worst | mean days |
|---|---|---|---|
| `auto` | 30 | -4.8% | 586 |
| `path` | 26 | -33.7% | 568 |
| `at-base` | 27 | -20.1% | 576 |

The first version was within 5% in 14 of 16 mixtures. It missed by 8% and 17% in dry runs after a wet history.
`centroid` and `region` were not run. They place joins as `path` does, on other trees. What the model got wrong on the way:

| mistake | how it showed | now |
|---|---|---|
| a join at the base was priced as if its followers never slept | 44 of the 50 large saved trials took digests, most for a gain that was not there | a dormant follower sends nothing. 18 take digests |
| then followers were taken to sleep though another join kept them awake | `heavy` would have shipped every probe | the choice is made again if it keeps them awake |
| any gain was enough | at the base, a source that is cut off loses less | digests must save 5% of the bits |
| that margin held even once other joins had begun by digests | `heavy` moved a join back to tuples in its second plan. With that, and [slices of peaks](slices.md), it lasted 332 days, and without both 386 | it holds only for the first digests |

**Thirty more mixtures, seeds 101 to 130, miss the aim.** All 150 runs kept every promise.

| | within 5% of the best of the five | its worst | mean days |
|---|---|---|---|
| `auto` | 27 | -16.6% | 588 |
| `path` | 28 | -14.5% | 589 |
| `at-base` | 20 | -16.6% | 571 |
| `region` | 0 | -48.2% | 423 |
| `centroid` | 0 | -55.2% | 400 |

On seeds 124, 126 and 130 `auto` lasted just as long as `at-base`, and 6, 17 and 16% less than `path`. In the two that were looked at, it had priced every join lower at the base. Which price is wrong was not found.

Workloads that are mostly short joins, in days on seed 1. `scatter` misses the aim, by 7%. The other forced strategies were not compared:

| | dry | tarrow-ragged | front | tarrow | patchy | creek | villages | valley | hydrology | scatter |
|---|---|---|---|---|---|---|---|---|---|---|
| `auto` | 638 | 456 | 388 | 573 | 489 | 602 | 134 | 582 | 610 | 192 |
| `at-base` | 637 | 455 | 310 | 547 | 481 | 590 | 102 | 585 | 597 | 206 |

## A batch that outgrows a node

Two batches were merged only if their sizes together fitted a packet. But a merge drops most of their bags, and one that is turned away carries its bags all the way. So bags no longer count in that estimate, and only the merged batch has to fit.
Days with the queries of `totals-long`, on 102 nodes:

| RAM | before | after | `at-base` |
|---|---|---|---|
| 32 KB | 578 | not run | 467 |
| 16 KB | 578 | 578 | not run |
| 12 KB | 528 | 578 | not run |
| 8 KB | 416 | 486 | 482 |
| 4 KB, where the planner joins the bags at the base | 491 | not run | 510 |
| 2 KB, likewise | 444 | not run | 433 |

## Still open

- Placement goes by history alone, and workloads with only short windows are still placed by rule.
- A bag of many hours fits no answer, so such a join stays at the base, where it takes time in the square of its readings.
