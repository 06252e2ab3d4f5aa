# A past span was read with today's fleet

**Found by.** Independent checks.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `mark-lands-on-the-new-gauge` | After a swap, `mark bad Mill` for an earlier time lay on the new node, and the false rain still counted | The name was looked up among today's nodes | `Fleet.during` says who stood where in a span. A name that stands for no node, for two, or for one that was elsewhere for part of the span is refused |
| `areal-rule-counts-a-swapped-gauges-area-twice` | The areal rule gave 3.43 mm for 6.0. Rules 1, 6, 7, 8 and 9 split a station's total, and rule 5 lost its rating | The manual's rules went by `node` | They go by `station`, and each station's area counts once |
| `archive-total-of-a-new-gauge-is-short` | The archive's complete total for a new gauge's first step had only the readings after `add`, and the live report had all | The archive began at the moment of the `add` | It begins with that step. A short row that an earlier release wrote stays as it is: to fetch the step's start alone would replace it with less |

**Test.** `tests/test_fleet.py`, and `tests/stories/test_swapped_gauges.py`, which runs all ten rules with and without a swap of four sensors.

**Cost.** The rules need a `station` column. Rules that users have copied must be written again.

## What is left

If the new gauge measures beside the old one before `replace`, both count for that time, within the one window of the input that holds the swap (`overlapping-gauges-count-twice`). A new node counts in the whole of that window, as it is promised to. None of these was built:

| option | why not |
|---|---|
| count the new gauge only from the `replace` | a gauge is usually swapped because it is dead. The rain that its successor saw before the office entered the change would be dropped, in silence |
| do so only if the old one still answers, by a mark that names nobody | a mark turns every join of that table into a listing for a window's length. Each swap would cost what a mark does, which can be refused for energy |
| scale the total by the usual number of samples, in the SQL | an estimate, and wrong for a gauge that sends only tips |

The cure is for the new node to leave out of its sums what it logged before a time that the plan gives it. That changes the wire.
