# A place is not quiet if lower readings would match

**The problem.** Twice, SQL was analysed for the ways in which a river can rise out of its rating, and each time [a check](../checks/2027-01-10-keys-and-clocks.md#what-was-found) found another: a `CASE` of words or of one branch, a pole, a key that wraps.
The text does not say whether `mm < 12` ends a rating or a drought. That was `written-rating-clears`.

## Options

Only the last was built. The others were worked through against the stories in `tests/stories/test_false_all_clears.py`.

| option | |
|---|---|
| one more shape | the third round of that |
| clear only if the readings are lower than at the last match | a rate of rise, and the head across a screen, end while the levels are higher. A flash flood's last window already holds the readings above the top |
| raise the last match's readings to today's, and demand that they still match | one answer, and it fails closed. But at a place of two gauges, one may have left its rating long before the other's last match. It fetches one more window, and has nothing to go by after a wipe or a new threshold |
| mirror today's readings in the flood's, and demand a match far out | it tells a drought from a flood with no help. But a square, or an alarm on both sides, matches out there too |
| **cut today's readings down, level by level, and look for a match** | it needs no history and no frame. Chosen |

## The design

`base/alarms/headroom.py` caps one column at a time, at up to 50 levels between the place's highest reading and the smallest above zero, and beside each number in the text.
A match with no match below it holds the place, unless the rule's `value` is worst at its low end. A stated `covers` is believed instead.

- **A cap, and not a shift or a scale.** A shift misses the rating of a difference. With a level for each source, `a.mm > 5 AND b.mm < 2` matches on the way down, and a sound culvert would never clear. One cap for all of a place's sources lets no difference grow.
- **Rivals for a rank are not cut.** They would tie, and the place would win.
- **The numbers in the text** find a flood of any narrowness under a written top. The ladder alone finds one that is 7% of the reading wide, or a third of its distance from it.
- **A value that turns over,** as a polynomial does, is mild at both ends. So the low end must be the worst of all, and not only worse than the high one.
- **A level at which the query fails,** such as the root of less than zero, is skipped. It is then tried for each place alone, or one would hide the others.
- **The planner's filters spare the work.** If no lower reading could pass them, as with `WHERE mm > 8`, nothing is answered. For the same reason, a source that is too high for its own filter no longer spares its partners.

**A wrong guess:** that the readings as they stand never match. A slow gauge's empty window is judged by its last reading, which may be the flood's. Four stories went unknown for a window.

On the way, a rule with `thresholds` on a plain measured column proved not to test that column's limits, since the query only shows it. It now does.

## Tried

The spellings are model-labelled, and are in `tests/base/test_headroom.py`.

| | with no analysis |
|---|---|
| 17 ratings in the text, each at two heights and once below its flood | all right |
| the 57 ways out of a table that the analysis was built on | 56 held. The other matches down to a dry river, and is held by the analysis |
| 11 droughts, rates, differences and ranks | all clear |

## What is left

- It samples. A very narrow flood, far below the river, under a top that is written in other units, can be missed.
- Below a rating in the text is taken as safe, also for a drought.
- A band that is meant as one, such as `mm BETWEEN 5 AND 12`, needs `covers = true` to clear from above. The swarm gives that to its two such queries, so its model is as strict as it was.
