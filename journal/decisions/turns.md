# Relays that take turns

## The problem

The base's seven neighbours were already within a tenth of each other, so balancing had little left to give. On `heavy` their mean was 8.5 mJ in a round, and the target allows 5.7.
Two thirds of their bytes are operands whose partners lie in another branch. Seven branches have seven borders. The search never tried fewer, because it priced each tree as if it stood for 20 rounds, and so forbade any hot relay.

## How it was found

The planner's snapshots of a run were recorded, and replayed through the tree search alone. That takes seconds, and agrees with the run to about 5% on `heavy`.
With free moves, and prices that follow wear but hardly the present load, the search ran three branches at a time. The neighbours' mean fell from 8.5 mJ to **5.7**. That is the ceiling of this idea.

Then each move was charged its dispatch, and 70% of a round for the sources that are new to a link. All figures are mJ in a round, over `heavy`'s 60 rounds, as means of two searches. They scatter by about 0.3.

| each on top of the row before | hottest | the base's neighbours |
|---|---|---|
| as it was | 9.34 | 8.60 |
| the tree is laid with every tuple held. It had been laid for 6 bits a source, and then carried 20 | 9.42 | 8.23 |
| twice the passes, from four times the temperature | 9.14 | 8.09 |
| turns of 10 rounds | 8.75 | 8.24 |
| the tree is laid for a turn too, with foreseen wear | 8.67 | 7.56 |
| the children of the dearest relays are always weighed | 8.90 | 7.63 |
| a relay can be handed over to a stand-in | 8.56 | 7.58 |

The last two were made for junctions eight hops out, which stayed at 9 mJ for a whole run: moving one child parts it from its partners, so no single move gained. On `front-flags` they took the replay from 9.3 to 8.2.
Over 720 rounds, turns of 40 gave 7.24 against 8.49. So half an hour shows only a part of the gain, and turns grow with the root of the time.

## Runs

Days until the first battery dies, against `920ef767`.

| | before | with turns |
|---|---|---|
| `heavy`, seeds 1, 2, 3 | 402, 393, 400 | 418, 414, 421 |
| `totals` | 548 | 549 |
| three fresh maps of 500, 700 and 350 nodes, with `heavy`'s queries | 462, 471, 483 | 475, 483, **470** |

## Where it lost, and is not used

| | before | with turns | why |
|---|---|---|---|
| `front-flags`, seed 1 | 442 | 426 | its tuples are peaks. The model takes them for twice their size, so orders rose to 15% of the neighbours' energy, and the bytes did not fall |
| `flags`; `flags-sliding` | 589; 574 | 558; 552 | presumably the same, with even less to gain |
| `front` | 381 | 368 | a listing's readings go to the base on any tree |

So relays take turns only for totals, and only while the base sees two frames of tuples arrive unmet in each round. The first version guessed that from the queries, and laid `totals` for a storm that had not come: 538 days.
