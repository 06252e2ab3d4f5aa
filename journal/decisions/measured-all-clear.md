# An all-clear is a measurement

*What it says of ratings and forecasts has been replaced: see [stated covers](stated-covers.md) and [headroom](headroom.md). The large saved trials now ask for evidence too, with no older excuse.*

**The problem.** A complete window with no row passed for quiet, and 2,412 lines of exceptions tried to say when it should not: lapses, skips, doubled skips, NULLs that were excused, made-up floods, lost partners.
Independent checks still found false all-clears of new kinds: a river above its rating, a forecast that ran out, two skipped samples under `lag`, a sensor that failed to zero.
The other way round, one dead probe held every catchment, and a gauge slower than its window never cleared. Three more bugs hung on the order of revisions.

## Floods: a pure function

A window stores a verdict on each place. `alarms/floods.py` turns one place's verdicts and pages into floods, each covered or not, and the judge pages those that are not. A page is only ever added, at the worst window of its flood.
That replaced the marks `told` and `spanned`, and the moving of pages. It mended `twice-shortened-alarm-tells-again` and `split-flood-is-raised-twice` with no rule for either.

What a first prototype of 22 lines had left out, and each of which a test then demanded:

| | |
|---|---|
| a row that is taken back | its page is spare, and covers one flood of the windows that have ever matched |
| an alarm that has ended | it marks its window, and no flood reaches across that. Else a longer `clear_after`, or a withdrawal, hid the next flood |
| a replaced text's last window | its match counts in the flood of the worst match inside it, or of the one that its unknown end runs into |
| a window that awaits its readings | it is unknown while its alarm is open. As quiet, one skipped sample behind a cut made two floods of one |
| a revision that names a hole | it adds no doubt to a calm. That was `revision-joins-two-matches` |

## Quiet: answer the query again

| option | |
|---|---|
| no completion of the missing samples could match | sound, but one unbounded sample passes any threshold, so nothing clears. Not built |
| each source states its missing count and a filled total | needs a new wire, and serves only totals. Not built |
| **fetch the place's readings, fill the gaps with the least and the greatest around them, and run the query's own SQL** | needs no analysis of the SQL and no new frame. Built |

[The last design](lapses.md) turned fetching down, since a week cannot be fetched and the all-clear would leave its report's commit. The second is now so. For the first, a window of over a day fetches only its last hour, unless a source has told of a gap.

- **Only the last `clear_after` windows of a run are fetched,** in one request, once the run is long enough. The window before is fetched only if a sample is missing.
- **A source whose partners are all dry is spared,** by the blocks' own predicates. Else a dead probe, of which no report speaks in dry weather, would hold its gauge for good.
- **A wrong guess:** that filling is always enough. A gauge stopped in a storm and woke dry 18 minutes later. One dry minute filled a window of ten, and it cleared. A gap of 12 periods, or one with no reading before it, is now no skip.
- **A slow gauge.** A verdict "no sample was due" fails where a place has several gauges out of phase: every window lacks one. So quiet must last for `clear_after` periods instead.
- **A rating.** The query is run again with each band stretched to the next, and the last to infinity. Stretching both ways was the first idea, but then a dry gauge under bands of thresholds matches the lowest for good. So the rule's `worst` gives the side, and the other side counts only if its value is worse than the alarm's, as a freeboard's is.
- **A rating, again.** An independent check cleared a river above its rating in 12 of 23 spellings: real ratings are lists of points, and stretching knows only bands. So there is also a test that needs no form. The query is answered with each reading capped at what its source read in the last match. If that matches, and the mildest readings do not, the place has left its table. That mended 11 of the 12. At first it also held a culvert's head, and a low level, for good. So it is tried only where a table has several rows for a source.
- **Two slow tables** miss each other in most windows, which passed for quiet. In a join, a source with no sample due now counts as missing one.
- **A step.** Judged only within the window, a sensor that failed to zero passed one window later. Judged from the last match, it passed while a neighbour still matched. So the readings are read from the alarm's first window on.

## Whose readings

`query/answers/tracing.py` rewrites the whole query as one over stations, through subqueries, unions and outer joins. It gives the sources that matter to each place, those that watch it, and those that a table leaves out. In 240 random queries, each place's rows follow from its own sources' readings.
It replaced the made-up floods. After a change, a place is unknown if it has lost a watcher with no successor. That is stricter than before: retiring one of several dead probes after the flood leaves the alarm to be withdrawn. The laxer rule would clear a place whose only wet gauge was retired.

## What evidence costs

A front crosses 200 nodes (seed 71, 2% of samples skipped) in 45 minutes, and raises an alarm at all 67 gauges. One query runs. Each run was made once, with the alarms asking and not asking. Before, an all-clear came with its report.

| the rule | all-clears | all radios, J | the busiest, mW | delay: median, longest |
|---|---|---|---|---|
| rain against soil, 30 s windows | 61 | 19.4 to 21.8 | 0.064 to 0.070 | 3 s, 4 s |
| a gauge's total of 15 minutes, each 5 | 37 | 2.4 to 4.4 | 0.020 to 0.037 | 5 s, 8 s |

That is about 0.04 and 0.05 J for each all-clear, summed over the mesh, where one battery holds 21,600. It grows with the window: a day's total fetches a day's readings. That, and 900 nodes, were not measured.
A rule with no open alarm changes no frame. In the trials of floods, with their faults, 640 all-clears came a median of 1.6 s after their report, and 99% within 14 s.

The run that did not ask showed a fault: each waiting place was looked at again in every second, and the base took 308 s of processor against 29. It is now looked at when one of its sources answers, or after a minute.

## The swarm

`meshjoin swarm --floods` draws showers over sensors that skip, stop and fail, and judges each all-clear against what they would have read.
The aim was 500 fresh seeds. 159 were run, from 9800001 on, while the code was still being mended: 48 of them on its last state. One failed. The model is weak on alarms that never clear: with clearing switched off, an independent check saw it complain in 2 seeds of 7.
Seed 9800011 was a true false all-clear. Sampling jittered, and a skipped sample lay 77 ms inside its window, where none seemed due yet. The readings are now fetched a period beyond such an edge.

Fresh trials of every kind ask for evidence, and their rehearsals have the same rules. So do the small saved trials, which all still hold. The large ones that were saved earlier do not, so that they keep their frames: many hold partly by luck, and they have not been tried with others. There an alarm must clear, or say that it waits for a log.

The first model had also lost two checks of the release's: that a place which matches in the newest windows is in alarm, and that the raising came with its report. They are back, as one.
An alarm that gives a reason is now excused only for ten minutes after one of its own sources had no route to the base. Any fault anywhere used to do, and still does in the large saved trials.
Four of those 51 (209, 322, 412 and 1047) were run with alarms that ask, under the older excuse, and held. The others take four hours of one core.

Seed 9810006 was a true false all-clear. A gauge in a burst skipped 30% of its samples. Two long gaps in a row passed for a slower pace, and a window's edges went by the period, so a catchment's total was filled too low.
The pace is now the second shortest of the 13 gaps around. It was the one failure in 91 seeds from 9810001. After the fix, 205 more held, from 9810101 and 9811001, and so did all 84 small saved trials.

## Size

The aim was a third less than 2,412 lines. It is missed: there are about 3,400. Judging floods took 753 lines, and takes about 850 with thresholds.
The 660 lines of exceptions and made-up floods are gone. In their place stand 850 that fetch and examine, 730 that trace, and 110 for `covered_by`. The lapses on the air, 200 lines, stay for now.

## What is left

- A calm that cannot be fetched stays unknown. A second flood behind it, within 60 windows, asks again only if it is worse.
- The fill tries the two extremes. A query that matches only for a mix of them, or compares sources that are both in a band, can be missed.
- The provisional rows of a summary are traced by older code, `influence.py`, which the new tracer could replace.
