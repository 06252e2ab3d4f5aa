# A node that is gone, and is not retired, makes the store grow past `keep_days`

**How it showed.** With one dead gauge, nothing was ever removed.

**Found by.** It is a recorded cost of [retention](../../decisions/retention.md).

**Cause.** Its windows are open, and it may return with its log. Removal goes in the order of the reports' numbers, so the first open window holds back all that follow.

**Fix.** None: it is listed as `store-grows`.

**Test.** `test_a_node_that_is_gone_for_good_does_not_hold_the_store`, which is expected to fail.

**Tried and failed.** `3eff294a` lets `keep_days` win. The store stops growing, and a node that returns completes nothing.

`bbfdc7a9` removes the final windows above that floor. With three queries, of which two read the dead gauge, and 600 s kept:

| after | 3,000 s | 6,000 s | 9,000 s |
|---|---|---|---|
| reports, as it is | | 561 | 861 |
| reports, in the attempt | 193 | 393 | 593 |
| bytes of readings, in both | | 13,139 | 19,962 |

So it grows a third more slowly, and still without bound. And the gaps in the chain of reports are just what damage looks like: the next reader found the store damaged.

**Why nothing bounds it.** In one history the gauge is destroyed. In the other it is switched off, runs for a day with no route, and returns a year later. The base hears the same in both until then, and cannot tell which day that was.
The second owes that day's rows, which need the partners' readings. Their logs have wrapped, so the base must have kept every day's. Only the operator knows better, and says so by retiring the node.
