# Placement by cost

**Problem.** Rules placed each block by its own shape, and `auto` lost to strategies that think less: to ship-all on
`heavy` (191 days against 221), to filter-only on `cloudburst`, and to `at-base` on `crosscheck-sliding` (264 against 393).
The aim is that it is never more than 5% worse than the best forced strategy, on the mean of three seeds.

## The first model

`planner/costs.py` prices all the blocks together, by the bits that reach the base. `heavy` went from 184 days to 329.

| tried | days | so |
|---|---|---|
| bands, with their orders priced too low | `cloudburst` 419, against 492 | `ORDERS_BITS` |
| a join of bags that was priced out of the mesh | `totals-long` 277, against 515 | digests have a price of their own |
| a listing by digests and requests | `crosscheck-sliding` 431, against 514 by readings | `REQUEST_PRICE` |

It made `hydrology` worse, from 594 days to 572. Then `meshjoin bench mixtures` drew queries that it had not been tuned on. It
missed in 7 of 30 at 48 nodes, and in 14 of 30 at 300 nodes with one seed, once by 48%.

## What it had wrong

We counted the tuples, digests and bits that arrived at the base, and compared them with the model's. A number names a mixture, at 300 nodes.

| the model said | we measured | now |
|---|---|---|
| a tuple that is shipped anyway is free to hold | for a join that skips rounds it goes whole on every link: 61 bits, against 8 (6) | `Demand.whole` |
| a digest of one value takes 4 bits | about 20 if none crossed in the round before (11, 12) | `digest_round_bits` |
| 0.25 to 0.35 of the tuples reach the base unjoined | 0.10 to 0.35 on a tree laid for the join; about 0.65 if the sources are shipped, as the tree then spreads them (6, 11) | `SPREAD_SHARE` |
| a follower sleeps unless this block's lead wakes it | any other block may keep it awake, and it then sends for all (10, 26) | `Costs._awake` |
| there is a group for every combination of keys | far fewer exist: 168 rows foreseen for one query of `heavy`, and 53 seen for all | they are counted |
| a gain of 6%, and 2% for each block, is too small to leave the mesh for | these favours added up | one of 2% |

Forced `at-base` was also far worse than it need be, because the tree's load left out its digests. Mixture 29 went from 277 days to 440.

**Wrong guesses.**
- That a tuple which reaches back to the earliest open window would always continue the one before. A held tuple continues only one
  that was *held*. Mixture 6 rose from 244 days to 310, where ship-all gives 467. A better code may yet make such joins cheap.
- That the fixed `WAVE_BITS` hid the differences. It stays: the differences were missing from the model.
- That whole tuples were all there was to add. With the old share of unjoined tuples, mixture 5 became a tie, where the mesh wins by 503 to 440.
- That the joins in the mesh were why `cloudburst` loses to filter-only. With all of them at the base it lasts 520 days, against 522.
  What is left is that followers sleep: 77 J in all against 126, but a hotter first node.

## Result

The model was tuned on mixtures 1 to 30, and then measured once on 101 and up. Days are the mean of three seeds. `centroid` and `region`
were left out, as they were always far behind. No promise broke in the 675 runs.

| nodes | mixtures | more than 5% worse | worst | mean | auto | at-base | path | filter-only | ship-all |
|---|---|---|---|---|---|---|---|---|---|
| 48 | 30 | 1 | -6.9% | -1.8% | 589 | 592 | 568 | 592 | 591 |
| 300 | 15 | 2 | -28.0% | -2.7% | 532 | 535 | 487 | 511 | 472 |

| seed 1 | auto before | auto | at-base | path | filter-only | ship-all |
|---|---|---|---|---|---|---|
| `heavy` | 346 | the same plan | 236 | | 240 | 242 |
| `crosscheck-sliding` | 526 | the same plan | 334 | | 288 | |
| `hydrology` | 572 | 596 | 596 | 580 | 610 | 608 |
| `cloudburst` | 522 | the same plan | 520 | 245, with a broken promise | 551 | 315 |
| `cloudburst-tight` | 453 | 536 | | | 542 | |
| `long-valley` | 375 | 449 | | 110, with a broken promise | | |

On three seeds `cloudburst` gives 525 days, against 548 for filter-only.

## What is still wrong

So the aim is not met. These were seen only in the last measurement, and the model has not been changed for them.

- Mixture 105 (-28%) has six joins in the mesh that the model calls a tie with the base, and its worst seed spends most on detours.
  Probably the digests of joins that are due together overflow a batch. Crowding is priced for each block alone.
- Mixture 130 (-6.9% at 48 nodes) also has six small joins in the mesh. In 106 (-7.2%), digests that the base joins beat
  those joined in the mesh, and `auto` does not weigh that way.
- The price of caution: mixture 8 lasted 507 days with a join in the mesh that is now left at the base, and lasts 429.
