# Spreading the load

> Partly replaced: the objective stands, but the tree is now also the join's path, and is searched for differently. See [docs/architecture.md](../../docs/architecture.md#the-planner).

**Problem.** The first battery to die is next to the base, which has seven neighbours, and a storm is on one
side of it. Every change of parent is an order that those same neighbours carry.

The tree is improved by local search on total energy plus a soft maximum of what each node will have spent.
Moving one node at a time cannot take load across a branch that carries none, so whole branches are also
tried on the route that is cheapest at present prices. On front the seven neighbours draw between 0.50 and
0.56 mW, and on tarrow between 0.148 and 0.170.

Days, with one change each from `aa39650`:

| | tarrow (two seeds) | front | crosscheck | cloudburst | patchy | dry |
|---|---|---|---|---|---|---|
| as it was | 506, 499 | 283 | 375 | 411 | 450 | 632 |
| battery reports every 150 mJ, not 400 | 498, 502 | 281 | 373 | 442 | 444 | 631 |
| a softer maximum | 502, 506 | 272 | 365 | 426 | 453 | 626 |
| orders steered harder round worn nodes: kept | 511, 515 | 282 | 389 | 451 | 442 | 634 |

Orders are a fifth of the hottest nodes' energy and can take any route for free, which makes them the cheapest
ballast. Steering them also pushed them on to poor links (patchy had a false alarm and used 227 J, not 121),
so a poor link now counts double for them.

**Link estimates.** Sixteen beacons measure a link to about 0.1, and a planner that picks the best-looking
links picks the lucky ones: on patchy it relied on one that it took for 0.62 and that was 0.38. Estimates are
pulled toward links of the same length, less one standard error. With the gap-list fault of
[trains.md](../superseded/trains.md) mended and other tuning in the same commit, patchy went from 408 days to 448.

**What is left.** Idling alone allows 758 days. In dry weather the hottest node is any relay with two
children, and a one-hour run is too short for swapping those to repay the orders.

**Tuned again once orders were cheaper.** Mean days over four seeds of patchy, cloudburst and front: 432 as it was,
443 with five spare hops instead of three, 441 with twice the search, and 416 with a harder maximum. We took four
hops, as each one delays repair, and most of the wider search.

Patchy's seed 3 stayed near 400 days under all of them, and then cloudburst fell to 368. The cause was a change of our
own (`bdf6d7f`), made without measuring it: a node's first gauge reading was taken to correct the accounts, so its
start-up counted as wear. That one idle node then held all of the soft maximum, and nothing else was balanced. With the
change undone they last 505 and 485 days. Capping the heat of idle nodes as well gained nothing (483 against 484).

**Why filter-only outlasts `auto` on cloudburst** (541 days against 485, on seed 1). It is not the tree. A ten-minute
window ends with one batch of up to 50 asks, and all its answers come back through one neighbour of the base, the
cheapest at that moment. The accounts charged it up to 347 mJ for one batch, where a neighbour's whole run takes about
400. That node then rests, and holds all of the soft maximum. Capping the heat of nodes that relay nothing gave 503 days
against 500 over four seeds, so it was left out again. A heavy batch has to be split between the neighbours.
