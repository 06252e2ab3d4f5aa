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
| `heavy`, seeds 1, 2, 3 | 402, 393, 400 | 418, 400, 421 |
| `totals` | 548 | 562. With a later start of the turns, 549 |
| three fresh maps of 500, 700 and 350 nodes, with `heavy`'s queries | 462, 471, 483 | 475, 483, **470** |
| a fourth, of 400 nodes, over four hours | 506 | **550**: the hottest radio spends 24% less |

`heavy`'s mean goes from 398 to 413, where the aim is 480. Two near versions gave 410 on seed 1, and 414 on seed 2. The other rows are one seed each.
All radios together spend 3% less on `heavy`, and 2 to 7% more on the others. `meshjoin verify` was run on the first two fresh maps and the fourth, and every promise held. No run had an incomplete window.

**Under damage,** the four large saved trials whose totals may qualify still hold: 940002, 940003, 940112 and 940116. Their longest waits are 22, 56, 52 and 42 s. Those were not compared with the waits before, and no fresh hard seed was run.
So it is not shown that turns leave the deadline more slack. Fewer bytes cross the base's channel, but a relay that fails has more behind it.

## Where it lost, and is not used

| | before | with turns | why |
|---|---|---|---|
| `front-flags`, seed 1 | 442 | 426 | its tuples are peaks. The model takes them for twice their size, so orders rose to 15% of the neighbours' energy, and the bytes did not fall |
| `flags`; `flags-sliding` | 589; 574 | 558; 552 | presumably the same, with even less to gain |
| `front` | 381 | 368 | a listing's readings go to the base on any tree |

So relays take turns only for totals, and only while the base sees two frames of tuples arrive unmet in each round. The first version guessed that from the queries, and laid `totals` for a storm that had not come: 538 days.

A light load can lose too. In the model, 300 nodes with tuples of 40 bits were 6% worse by turns over 100 rounds, and 19% better over 500. With 120 bits they were 44% better over 100, which is the case that the test keeps.

## What else was tried

| | result |
|---|---|
| turns for any workload, once it has run an hour. Two fresh maps of 300 nodes, for four hours | flags: 636 days become 640. Listings: 604, 609. That is within the scatter, so it was not taken |
| `front-flags` on an even tree, but laid with every tuple held, and the dearest relays' children weighed | 442 become 448, on one seed. Not taken |
| a lower price for a move; a longer time to repay; a deeper tree; four times the weight on the hottest | each within the replay's scatter |

**Wrong guess: that the base's accounts were the fault.** With its gauges, it believes most of the hottest relays to within 5% on `heavy`, 12% on `front` and 20% on `front-flags`. To balance by measured bytes would have told it little.

## What is left

- **The size of a flag's operand.** On `front-flags` the model has the base's neighbours at 8.6 mJ, and they spend 5.7. The base never learns a wave's size, as the gateway decodes it. With that, the model could be scaled to it.
- **`rolling`** lasts 334 days on seed 1. A third of its hottest radios' energy is slices that are fetched from probes that have just woken, and a seventh is batches that outgrew a relay. No tree changes either.
- **`tarrow`, `tarrow-ragged` and `front`** are unchanged. Their neighbours of the base are within a tenth of the hottest, so only fewer bits or frames can help.
- The model does not know that a batch of over 28 frames goes on unjoined. The heaviest waves in the replays had about ten.
