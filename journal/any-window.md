# The path join in any window

**Problem.** The mesh joined only tumbling windows of up to a minute. One query with a sliding or five-minute window sent every reading that passed its filter to the base, and
so cancelled the gain of all the others. The same questions lasted 590 days in 30-second windows, and 445 in mixed ones. With a listing that compares neighbours, they lasted 230.

**What could not work.** A relay cannot keep its partners' tuples from round to round: a crash or a new parent would lose part of a window, and nothing would show it. So a join is still
[due in one round](due-joins.md), and its tuples are read afresh from the logs. The question was how to make an hour of readings fit a packet.

**Decision: digests.** A source sends a small bag of values that the join cannot tell from its readings: the greatest, both ends, a count and a sum, or the distinct values with their counts.
`query/digests.py` proves from the shape of the query which is enough, and falls back to every value wherever a sign is unknown. Because a digest is a bag, the one join operator and the
base's join take it as they take readings. That replaced the *peaks* and their panes, which were a special case with rules of their own in the codec, the plan and the proof.

Days by the referee on seed 1, with every promise holding:

| design | flags-sliding | totals-long | crosscheck-sliding | heavy | tarrow |
|---|---|---|---|---|---|
| long windows filtered, and joined at the base | 445 | 294 | 230 | 184 | 551 |
| digests; a listing finds its matches by digests, and then asks for their readings | | | 431 | | |
| digests; a listing's tuple is its readings, up to ten minutes and 64 values | | | 514 | | 537 |
| the same, with [each block placed by its cost](placement-by-cost.md) | 577 | 515 | 514 | 329 | 552 |
| the same, with [the fitted code](fitted-code.md) | | | 526 | | 570 |

Both ways for a listing are kept, and the planner chooses. A request costs about eight times what the same readings cost in a wave, so digests win only where matches are rare or the window is very long.

**A lost batch.** The readings of an hour would not come within a deadline. So for a long window the base asks a source for its own batch of the round, with its digests, and for the readings only in a revision.

## A wrong guess: that a tuple need only reach back when its join is due

A tuple first went back to the start of its window only in the due round. It then did not continue the tuple before it, and so went whole: 61 to 88 bits, against 8 to 10. Since a table has one
tuple for all its queries, that also struck the readings that other queries were sending anyway. None of the referee's scenarios showed it. Thirty drawn mixtures of queries did, where one lasted 244 days against 467 for sending everything.
A tuple now always reaches back to the earliest window that is still open, so each continues the one before.

We also tried holding such a tuple in every round, not only the due one, so that it would continue on each link too (commit `62b03ce`). On 50 drawn trials of 900 nodes it gave 70.8 days against 71.5, and
9 failures against 8. A detour has to carry held tuples whole, which takes back what the waves gain.

## How we know that it is right

A property test draws predicates, sums, windows, placements and trees, with copies, losses, restarts and changes of plan. It compares what the base concludes with a join of the raw readings
(`tests/base/evidence/test_digest_joins.py`). An independent review ran it on about 570 worlds, and planted eight defects, of which it caught all. The swarm now gives 40% of its joins of neighbours an odd, long or sliding window.

## What is left

- A hole anywhere in the longest window that is due costs a source its whole batch of that round, for all queries. Under a window of an hour that advances every minute, one reboot does that for an hour. It is slow, not wrong.
- Sums that do not separate, such as a sum over the pairs with `abs(a - b) > c`, need every distinct value. In long windows those digests are nearly as large as the readings.
- Where a window would wait more than a quarter of the deadline for its round to end, the round shrinks to 20 s. Keeping 30 s gave 1.5% more days and 6 failures against 8 on those 50 trials, but such a window would then take over 30 s with no fault at all.
