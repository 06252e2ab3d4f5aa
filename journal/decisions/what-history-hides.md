# Placement, and what history does not show

## The problem

On `front-flags`, `auto` lasted 401 days and `--strategy path` 454. On drawn mixtures of rolling joins, `path` beat `auto` by up to 26%, and [which price was wrong](digests.md#placement-by-cost) had not been found.

There were two, and neither is in the model's sizes. Given the run's own readings in place of history, the model priced `front-flags` at 3,767 bits a round, and under a like placement 3,546 came.

1. **A join that no snapshot passes cost nothing at the base,** and 7 bits by digests. So 14 of `front-flags`' 40 joins went to the base. In its history 2.6% of the gauges measure over 2 mm, and in its run 92%.
2. **History does not show whether sensors keep time.** Of 19 mixtures, the four in which `auto` wrongly chose the base all had jitter. The five in which the base was the better place had none. Off the grid, a round of readings takes about 53 bits by admission's figures, and was priced at 20.

## What each change gains

Days on seed 1 unless three are given, each on `3ef1e398`, with every promise holding in the runs after the change.

| change | scenario | before | after | `path` |
|---|---|---|---|---|
| a summary at the base is charged 0.2% of all the readings that its filters keep at home | `front-flags` | 401, 413, 425 | 427, 450, 453 | 454, 445, not run |
| a table whose readings reach the base 1.4 times as large as expected is priced as ragged | mixture 124 | 481 | 513 | 522 |
| | mixture 126 | 388 | 444 | 463 |
| | mixture 130 | 513 | 554 | 584 |
| | mixture 212 | 425 | 517 | 534 |
| the search also starts from tuples | no placement changed | | | |

The mixtures' "before" is `at-base`, whose placement `auto` had chosen. The other fifteen keep their placement, as do `heavy`, `rolling`, `flags-sliding`, `totals-long`, `hydrology`,
`tarrow-ragged` and `crosscheck-sliding`, and the first plan of each large saved trial.

So `front-flags` went from a mean of 413 days to 443. On a freshly drawn front of 450 nodes with 40 flags, all were already in the mesh, so that shows neither gain nor loss.

[Panes](panes-for-times.md) have since taken the times out of most such readings. The second change now moves only the joins whose queries read times: of these four, mixture 126.
With both, `auto` lasts 579, 459 and 543 days on mixtures 124, 126 and 212, against `path`'s 575, 463 and 534, and on 130 it is within 5%. So `rolling-joins-are-misplaced` is closed.

## Sixty fresh mixtures

Seeds 800 to 859 ran once each under `auto`, `path` and `at-base`, with no price changed. `centroid` and `region` were not run, nor was the verifier.
**`auto` is within 3% of the better one in 57,** and has 99.8% of its days on average. In 18 more, from seed 700 and at `920ef767`, it missed twice, by 6% and 4%. No miss was traced.

| seed | `auto` | `path` | `at-base` |
|---|---|---|---|
| 810 | 551 | 539 | 579 |
| 841 | 528 | 581 | 528 |
| 852 | 617 | 617 | 646 |

## Wrong guesses

- **That digests cost more than tuples on `front-flags`.** They bring the base 443 bytes a round, and `path`'s tuples 475. The base's neighbours spend 456 mJ on average against 490, but the hottest 612 against 530. So what is left on seed 1 is the tree's balance, not the placement.
- **That the tree is laid for stale sizes when a join leaves the base.** To forget what no block ships any more gave 499, 423, 563 and 517 days on the four mixtures, against 513, 444, 554 and 517. Not taken.

## Still open

- Sizes are measured only from readings that reach the base, so a join moves into the mesh only once it has rained. A base that restarts forgets them, and may place a join of up to a minute at the base for a few rounds.
- Workloads with only short windows are still placed by rule. Of twelve drawn ones, `at-base` beat that by over 3% in two: 605 days against 574, and 502 against 480.
- A join in hopping windows of up to a minute moves to the base at once when a listing is added, and its open windows' readings must then be fetched. In hard seed 9750066 that made two ends late, beside a partition (`late-in-large-trials`). It should run both ways for one window.
