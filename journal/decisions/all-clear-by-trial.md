# An all-clear tries the present readings again

**The problem.** An independent check found fifteen false all-clears after the last known one had been fixed, while 500 seeds of the swarm held. The swarm's model ran the rule's own SQL, so it could not see a row that the SQL itself had lost.
Nearly all had one of three roots: a guess that low is bad, a rival's lead taken for calm, and a NULL that was followed only through bare arithmetic.

## The judge came first

`meshjoin swarm --intents` draws six rules for each seed. Each is a hazard, written both in SQL and in Python, and seven in eight have a trap: a ceiling, a guard on another column, a rating, a rank, or a table that is eased or spoilt. The judge runs only the Python. The rules are model-labelled.

| | seeds | alarms | seeds with a false all-clear | missed | open for good |
|---|---|---|---|---|---|
| `9ef89c69` | 1 to 20 | 429 | 14 | 0 | 0 |
| this design, before the faults below were mended | 166 others | not counted | 6 | 0 | 2 |
| this design | 88 fresh, from 3000 and from 4000 | 1,752 | 0 | 0 | 0 |

The aim was 1,000 fresh seeds, and there was time for only those. The 88 ran before equal readings were shifted, which none of these rules tests.
On 28 seeds of an independent judge of the same kind, an earlier state of this design gave 1 false all-clear in 312 alarms, where `9ef89c69` gave 22 in 350 on 30. That one was in a place that a table had taken a gauge from.

The swarm's other trials demand an all-clear wherever the SQL has no row, so a long calm at an outranked place could fail one. None of five such seeds did. To give `covers = true` to each rule that the alarms' own analysis finds ambiguous was taken out again: an independent check saw that a fault in that analysis would excuse itself.

The judge found four faults in the new design, none of which its stories had:

- `worst = lowest` with no `value` made low bad in every column, a flag too. It now speaks of one column only.
- A rise that lies wholly above a ceiling is flattened by a cut, so no lower level matched. A column of which a difference is taken is now shifted too.
- A rank made every other tested column seem to have a top, so the alarm never cleared. Rivals are now left to their own trial.
- A place that had lost a gauge to a table was excused once its other gauge matched, as it does at once in a wide storm. The lost gauge's readings are now fetched too, and tried under the old table.

It does not draw what no design here can tell apart: see the last section.

## Options

| option | |
|---|---|
| more shapes in the analysis | the fourth round of that |
| `covers` for every rule | shortest. But every rule stops clearing until it is edited, a wrong one is believed, and a calm total is no condition on one reading |
| keep the readings that raised the alarm, and try everything against them | an independent prototype: 7 false all-clears in 1,166 against 51, and 1,260 lines fewer. But it cleared in a rating's hole, rehearsed 165 times as slowly, held the manual's first rule for 18 hours, and needs readings that a wipe or a long flood loses |
| **keep the proof and the search, delete their guesses, and try the present readings** | chosen |

**No witness is needed.** If the flood goes on, the present readings are one, and they have been fetched anyway. So each trial changes what might hide them: the rivals, a side column, or the tables. If they still do not match, the place is calm by any reading of the rule.

**A match in a trial is not enough.** Soil that dries raises a threshold, and so does an operator. Both would hold an alarm for as long as the old threshold was passed, which was the prototype's 18 hours. So the place is held only if the query is also *blind*: no worse reading of one of its sources would match today. A blank cell is blind, and a higher threshold is not.

**Nor does a trial count if it matches at any reading.** A rank with no threshold, or a forecast alone, would never clear.

## Wrong guesses

- **That every side column should be put back.** The brief's own rule then stayed open when the soil dried, and fetched the gauges of dry probes. `saturation > 5` and `saturation >= 95` have one form, and so has the manual's fourth rule, whose `mm > 5` is rain that has stopped.
  Three ways to tell them apart were weighed: whether the column is shown (a guard often is), its history (a fetch, and a probe may have failed before), and the level. The last is used, and is a judgment: a second sensor's only tested column is raised to 10, and an amount that is summed is not raised.
- **That the readings should also be tried at the time of the raising,** for forecasts. A rule that a forecast alone raises would then never clear. The analysis of tables stays in charge of time.
- **That a rank over any order could be left to the trial of rivals.** `QUALIFY rank() OVER (ORDER BY h) = 1` picks a rating's row, and an old test caught it.
- **That matches which reach zero were only ever a drought.** A stuck gauge with a floor, `max(mm) = min(mm) AND min(mm) > 0`, had cleared by that guess too, since a cut makes any readings look stuck. Readings that are tested for being equal are now shifted, and not cut.

## What it costs

The manual's seven alarms over five weeks, in one process on a busy machine, the better of two runs:

| rule | alarms | minutes to clear, median and most, before and after | seconds to rehearse: before, after |
|---|---|---|---|
| 1, by soil | 37 | 30, 30 | 1.6, 2.9 |
| 2, areal | 19 | 60, 90 | 0.8, 0.6 |
| 3, rise | 39 | 30, 30 | 0.5, 0.5 |
| 4, response | 12 | 30, 30 | 0.8, 0.8 |
| 5, flow | 14 | 30, 30 | 1.6, 1.2 |
| 9, blocked | 8 | 120, 120 | 0.7, 0.6 |
| 10, stuck | 1 | 720, 720 | 0.2, 0.3 |

- A rule for low levels that has a floor and no `value` needs `worst = lowest`. Setting it says so.
- A rule on rain with dry soil stays unknown while the rain lasts, if the soil gets wet. It has the form of a guard.
- A rule whose value is the soil, and which tests raw rain against less than 10, stays unknown until the soil eases.
- A formula with a mirror image below zero, such as a subscript, needs `least = 0` or `covers`.

**The code is longer, and the aim was shorter.** The files that decide an all-clear had 3,266 lines, and have about 3,800. The guesses were a few lines each. The analysis of tables could not go, since `covered_by` and a rating's holes rest on it, nor the proof, which spares ordinary rules the search.

## What is left

- With no `value`, a guard that fails low looks like a second hazard that has eased. So does one above 10 on another sensor. Limits catch a sensor that fails to zero.
- Beside a backstop, as in `mm > lim OR mm > 50`, a lost threshold looks like one that was raised. So a table with more empty cells than before is never excused by worse readings. A row that a `LEFT JOIN` has lost still is.
- A gauge that a table had lost before the alarm was raised is no part of its place, as under a watch list. The rule names it.
- A forecast that is joined by no time cannot be known to be stale.
