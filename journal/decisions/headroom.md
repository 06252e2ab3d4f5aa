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

## The first design

`base/alarms/headroom.py` caps one column at a time, at 48 levels between the place's highest reading and the smallest above zero, and beside each number in the text.
A match with no match below it holds the place, unless the rule's `value` is worst at its low end. A stated `covers` is believed instead.

- **A cap, and not a shift or a scale.** A shift misses the rating of a difference. With a level for each source, `a.mm > 5 AND b.mm < 2` matches on the way down, and a sound culvert would never clear. One cap for all of a place's sources lets no difference grow.
- **Rivals for a rank are not cut.** They would tie, and the place would win.
- **The numbers in the text** find a flood of any narrowness under a written top. But not under `level - 87 < 3.2`, and 48 levels find only a flood that is a third as wide as its distance from the river.
  So if the column's greatest value does not match either, there are 200, which find one of 7%.
- **A drought can fall below its rating.** With `worst = lowest` the readings are also raised. That holds a place only if the matches have an upper end, and the value is worst at the lower.
- **A value that turns over,** as a polynomial does, is mild at both ends. So the low end must be the worst of all, and not only worse than the high one.
- **A level at which the query fails,** such as the root of less than zero, is skipped. It is then tried for each place alone, or one would hide the others.
- **The planner's filters spare the work.** If no lower reading could pass them, as with `WHERE mm > 8`, nothing is answered. For the same reason, a source that is too high for its own filter no longer spares its partners.

**A wrong guess:** that the readings as they stand never match. A slow gauge's empty window is judged by its last reading, which may be the flood's. Four stories went unknown for a window.

On the way, a rule with `thresholds` on a plain measured column proved not to test that column's limits, since the query only shows it. It now does.

## Tried

The spellings are model-labelled, and are in `tests/base/test_headroom.py`.

| | with no analysis |
|---|---|
| 21 ratings in the text, each at two heights and once below its flood | all right |
| the 53 ways out of a table that the analysis was built on | 52 held. The other matches down to a dry river, and is held by the analysis |
| 11 droughts, rates, differences and ranks | all clear |

`meshjoin swarm --floods` draws two written ratings from seed 9900000 on. The aim was 500 fresh seeds. 315 were run on `1cb9b675`, from 9902001, and 81 on two earlier states. All held. Of the small saved trials, 28 were run, and none of the large ones.

## What it costs

No frame, unless a source is too high for its own filter. For one window of 900 nodes, with 5,400 readings, each timed once on a busy machine:

| the query | answers: 1 place, 299 | seconds, one request for each | seconds, many levels in a request |
|---|---|---|---|
| rain against soil, by filters | 0, 0 | 0.00, 0.00 | 0.00, 0.00 |
| a gauge's total | 26, 31 | 0.2, 0.2 | 0.03, 0.05 |
| a written rating | 39, 112 | 0.3, 0.7 | 0.03, 0.2 |
| a total against its catchment's soil | 183, 188 | 1.7, 2.3 | 0.2, 0.7 |
| a product of means over the probes nearby | 74, 379 | 0.8, 6.3 | 0.1, 2.8 |

The last column is what runs. It is beside the loop, and delays only the all-clear.

## What it deleted, and what it could not

The recognition of a `CASE`, a subscript and a number in `nodes.csv` as tables has gone, 30 lines. So a rule that reads no table never needs `covers`, even over reports.

The analysis of joins stays: 650 lines in `covers.py`, `table_bands.py` and `trends.py`. With it switched off, all six stories that were tried gave a false all-clear: a hole, a new rating that ends below the flood, and four forecasts that run out.
Answers alone cannot tell these from calm. A hole just under the flood looks like a higher threshold, and a forecast that has run out looks like a dry one. To demand `covers` for every table would delete it all, and stop every existing rule with a table of thresholds from clearing.

**So the aim of a third less code is missed.** The count is `wc -l`, of the same files in each tree, where they exist:

| | `cdc81c10` | `920ef767` | now |
|---|---|---|---|
| `alarms/`, `base/alarms/` | 2,960 | 3,422 | 3,620 |
| `query/answers/{adding,apart,made_up,covers,table_bands,trends,tracing,naming,sources}`, `query/sql/deciding`, `{node,wire}/lapses` | 441 | 1,543 | 1,515 |
| `query/sandbox/{ordering,conditions,exclusion,joined,layout,pairings,set_operations,stars,ties,draft}`, `verify/{ties,choices}` | 1,823 | 706 | 706 |
| in all, against an aim of 3,483 | 5,224 | 5,671 | 5,841 |

The earlier figure of 2,412 left out the files for acts, receivers, records and the mesh's own alarms. With the analysis gone too, it would be no smaller than the release. Fetching and examining the evidence take 1,050 lines that the release did not have.

## Turning the burden round

The search above sampled, and three tests showed it clearing in a flood (`unfound-top-clears`): a narrow band, a band below zero, and two columns past their tops at once.
The wrong assumption was that **not finding a top shows that there is none.** A fourth miss turned up on the way: one cap for 360 readings moves their total by 36 mm, and can step over a band of totals.

| option | |
|---|---|
| more samples | the same bug, rarer |
| a proof from the query's form, and nothing else | sound, and it would delete the search. But no written rating could ever clear, not even on a dry river |
| intervals over the SQL, from the lowest reading to today's | sound for all lower readings. But `level * (8 - level)`, `%` and subscripts give intervals too wide to clear |
| clear only if a higher reading would match | a miss is then safe. But `narrow OR level > 50` still clears, and a rule with a dry partner never does |
| take the floor from the readings at which the alarm matched | the only way to know whether a sensor goes below zero. But at a place of two gauges it needs the alarm's whole life from the logs, and a wipe loses it |
| every level, with no proof | readings are integers, so this is complete. But two columns need the product of their levels, and every ordinary rule pays |
| **a proof where there is one, or else every level, or else unknown** | chosen |

- **The proof** is `query/answers/slopes.py`. If every deciding test leans one way on a column, it has no top. A form that is not listed leans both ways. It goes through a derived query's inputs, and leaves a table's bands to `covers`.
- **A reading under a ceiling** such as `mm < 500` passes that test at every lower level, so the proof is tried again without it. Before that, bounds against faults on two columns kept a plain rule from ever clearing.
- **The search** cuts the one column that is left to every level down to zero, and one reading at a time under a sum or a count. A mean is cut so while that is cheap, and else in steps of the last digit.
- **Below zero** lie 32,767 more levels. They are all tried, unless the filters rule them out, or 400 glimpses upward show where the flood lies. Then there are only glimpses below, and none if the flood above has a top.
- **Unknown,** with a reason that names `covers`: two columns that may have tops, unless the filters are dry, and a search of over 5,000,000 readings. So a heat index, or `mm / (101 - saturation)`, no longer clears by default. That is the price. Of 24 ordinary rules that were written to try this, it was the only one.
- **A formula that fails below its datum** is tried down to there, which is found by halving.

**The proof was tried against brute force,** on 27,000 random queries, of which it passed 10,400. It had been wrong for a pole, for `mm <= round(mm)`, for `FILTER` under a falling test or in `greatest`, and for `>=` between two readings. Two more that it passes lose their row by a rank's tie and by the skew of a window, which are no tops.

The manual's own rules then showed it too weak. A blocked funnel and a stuck gauge were left to the search, and five weeks of them could not be tried in minutes. So a ratio of two totals, and two equal readings, are proved too.

One window of tarrow, with six readings from each source, timed once on a busy machine:

| the query | seconds: 1 place, 299 |
|---|---|
| a total, or a product of means nearby | 0, 0. Proving takes 4 ms, once. They took up to 2.8 s |
| a written rating, 60 levels above zero | 0.08, 0.3 |
| the same, 800 levels | 0.1, 2.3 |
| `max(mm) - 2 * min(mm) > 20` | 0.1, 3.9. It took 468 s before a lone rise was glimpsed too |
| one for which no glimpse matches | 0.4, and a quarter of a second for each further place |

`meshjoin swarm --floods` held on all 500 fresh seeds from 9920001. 407 ran on `6695a7f6`, and the other 93 only on `63a7efa5`, before the ceilings. Both had the change that became `e873e2a0`.
The 2,350 all-clears of the 407 came a median of 3.6 s after their report, 99% within 17 s, and the last after 113 s.
The six saved trials whose rules are searched, or had stated `covers`, held on `463538e1`. No fresh `--odd` seed was run with the default.

**It made the code larger.** By the count above, with `slopes.py`, there are 3,920, 1,894 and 718 lines at `6695a7f6`: 6,532, for an aim of 3,483. The proof and the full search are nearly all of the growth.
A search for names that nothing uses found none, and one repeated piece was merged. `trends.py` and `slopes.py` look alike, but differ in what they assume: the first takes any formula of readings for a new measure, which is just what hides a top. They were not merged.

## What is left

- `flood-below-zero-and-above` is a limit. `[0, 10, 20, 30, 40][level::INT] > 25` and `level::INT IN (-2, -1, 4, 5)` match at the same levels, and only the author knows whether those below zero are meant.
- Below a rating in the text is taken as safe, unless the rule has `worst = lowest` and a `value`.
- A band that is meant as one, such as `mm BETWEEN 5 AND 12`, needs `covers = true` to clear from above. So does a stuck sensor's rule with a floor, since cut readings look stuck. The swarm gives that only to its bands, of which the five least readings over a threshold are one. For a time all its unusual SQL had it, which hid the default from the trials.
