# Loans: spreading the smaller operand

**Built, and then removed.** The code is whole in `86d77c8d`, behind `LENDS` in `node/lendable.py`. It gained `heavy` 4%, where the aim was 21%, and lost on two fresh maps.
[Turns](turns.md) gain as much there, with no change to the nodes or to the proof, and leave fewer borders to lend across. The two were not run together.
The rest of the aim cannot be had without a way to take a batch's sums back, as below.

## The problem

A pair meets at the first node that has both its sources. If they lie in different branches, that is the base, and both operands cross the whole mesh. On `heavy` such operands are 68% of the bytes into the base.
A prototype gave each such gauge an *alias* in the other branch, which took over its pairs there. Both were dropped once they had met their own partners, and `heavy` lasted 453 days against 397. It had no faults.

## Why the lender must go to the base

Suppose gauge G is joined with probe A at home and with probe B abroad, and both copies are then dropped. The home batch arrives, the other is lost, and G dies. The base can fetch B, but not G.
The sums that it has include G with A, so it cannot leave G out. It cannot add G with B either, and B is reachable, so it may not be named. No exact report exists, short of discarding the home batch and fetching that whole branch, late.

So **every batch that has used some of a lender's pairs carries the lender.** A loan then replaces the partners' operands by a second copy of the lender's. On `heavy`'s tree, for its joins within 200 m:

| operands that reach the base | gauges | probes |
|---|---|---|
| without loans | 57 | 81 |
| with every loan | 57 + 71 | 0 |
| aliases | 0 | 0 |

## The design

A loan is the lender's own batch, sent to a *host* as if it were that node's child. So it is waited for, recovered by a NACK and merged by the code that was there, and no batch has a new field. Rolling joins lend their digests in the same way.

| question | taken | not taken |
|---|---|---|
| how a sum counts a pair once | batches may share sources, if no sum has a pair among them: they are all of the smaller operand's table, and no sum over that table alone is due | a set of borrowed sources in each batch. It would allow loans beside such sums, and in joins of a table with itself, but changes every batch's code |
| who hears a loan | up to three hosts, which the base chooses | all the neighbours, by a broadcast. Each would pay, and a probe that awaits three gauges would miss one in four rounds of ten |
| its code | in full, marked as a copy. The host keeps no context of it | relative. If the host became the parent in mid-round, it would read the next wave against the loan |
| orders | hosts follow the last branch of a dispatch, so no other dispatch changes. They hold for two hours, and are renewed each hour | storing them at the base. A restored store would still leave loans that nobody knows of |

The base's rule needs no switch. Each batch's evidence says which of its sources were lendable, and with the switch off none is.

## Results

Days, and the radios' joules, by the simulator. "Before" is `3ef1e398`, and the loans were run on `87225920`, which gives the same frames on seed 1 without them. The referee found every promise to hold on `heavy`'s seeds 2 and 3 and on both drawn maps, and on seed 1 with the first prices.

| | seed 1 | 2 | 3 | mean | joules |
|---|---|---|---|---|---|
| `heavy`, before | 397 | 392 | 387 | 392 | 108 |
| with loans | 410 | 421 | 395 | 409 | 114 |

Each step by itself, on seed 1 of `heavy`:

| | loans | days | joules |
|---|---|---|---|
| the tree's own prices, with a lender's tuple and digests added up, and orders that repay in four rounds | 5 to 16 | 401 | 111 |
| **taken:** the larger of tuple and digests, a millijoule at an idle node priced at 0.3, and twenty rounds for the first orders | 60 to 77 | 410 | 114 |
| that, on a tree that is laid as if only lenders were held, each at 2.5 times its size | 49 to 78 | 412 | 119 |
| that tree, with no loans | 0 | 400 | 112 |

So this way of searching tree and loans together gained two days for five joules, and was not taken.

**It does not carry over to two drawn maps.** They have 450 nodes, 12% of them gauges, steady rain, and four of `heavy`'s queries. We expected lopsided tables to gain most. They lasted 528 days against 547, and 533 against 542.
On the first the planner made two loans: with so few gauges the tree already parts few pairs. The loss was not traced, and is no larger than the luck of the tree. With the other tree, the first lasted 547.

## Under faults

16 trials of the swarm, from seed 1,066,000 on, kept every promise while each lender lent to neighbours drawn at random. They have 14 to 32 nodes and at least five faults each, and were chosen because their joins run in the mesh.
`tests/stories/test_loans.py` loses a loan, crashes the lender, its relay and its host just after one, and restarts the base. `tests/node/test_join.py` merges loans into random trees, some twice.

The first story missed a double count. Without the base's rule that a batch has joined its lenders too, it still passed: the larger batch stands for the lender, and there the lender met every held probe.
It takes a probe that is held in the *smaller* batch. That story now fails without the rule.

## What it would still need

- Run the large saved trials with it. A host waits for a dead lender as it would for a dead child.
- `meshjoin swarm` does not draw it, and the swarm's tally, a sum over the gauges, stops loans in every second round. `tests/lab/test_lending_swarm.py` runs its trials with a join in the tally's place.
- The tree, the forecast and admission price a round as if nobody lent.
- Nobody lends in a mesh with zones or over 2,000 nodes, in harsh air, behind bands, or while digests are held for leavers. Of three tables only the smallest lends.
- **To reach the aliases' gain,** the base must be able to discard a branch's sums and fetch them again within the deadline. Only then may a lender be dropped on the way.
