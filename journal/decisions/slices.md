# Keeping the part of a source that is cut off, in a rolling join

**Problem.** A join [by digests](digests.md) brings home only results, and one window's say nothing exact of the next. So a gauge that a flood destroyed took its whole part in a day's total with it,
where a join at the base kept its readings and stated a [gap](gaps.md). `test_a_gauge_with_an_old_gap_is_not_left_out…` showed it.

An answer with a gap is exact only if the base has that source's digest of the rest. Any source may be the next to go, so something of each must leave it while it is still there.

| option | verdict |
|---|---|
| leave the source out until it returns | `8aa82e15`. An alarm over a day goes quiet |
| carry the last window's result forward | it is the SQL over no set of readings that a report could state |
| a neighbour keeps each source's digests, and is asked for them | costs one hop, but a flood or a partition takes the neighbour too. Not built |
| every few minutes a source sends a digest of that time alone | chosen: a *slice* |

Days by the referee, on seed 1:

| | no slices, `8aa82e15` | slices in every window that overlaps the next |
|---|---|---|
| flags-sliding | 557 | 589; slices are 66 of the 566 bits into the base, and the rest is the luck of the tree |
| crosscheck-sliding | 544 | 538 |
| heavy | 390 | 365 |
| totals-long | 554 | 183 |

`totals-long` has a join of bags, over ten minutes by five. Its slices were 8 KB at the base in each hop, more than the readings, and outgrew the batches. They would save only the first half of one window.
So **bags have no slices in a window of up to ten minutes.** In a longer one they have, and the planner prices them, so `auto` joins those at the base if many sources match.

In `heavy`, a flag over two minutes sent each source's peak once a minute: 1,127 of the 7,555 bits into the base, to keep a source in one or two more windows.
So **a window of up to five minutes has slices only if they are single bits.** It can lose no more than a long window does.

**How long a slice is.** `rolling` has peaks over an hour and sums over half an hour, and a target of 480 days:

| slices | days | a source that is cut off loses up to |
|---|---|---|
| none, at `8aa82e15` | 517 | its whole window |
| of 15 minutes, `d86887f3` | 486 | 15 minutes, and 10 more at the window's start: most of half an hour |
| of 5 minutes | 428 | 5 minutes |

Five minutes were kept, and the target is missed for it: that is what a total of one table in the same window loses.

**A change of the fleet** gives each query a new text. A slice is one source's own word, so it passes to the new text wherever that source's code is the same.
The mesh holds no digests for a source that has been retired, so its partners are asked for theirs, for each window that it has a part in (`base/results/rolling_leavers.py`).

**What is lost.** The time since the last slice, and the part of a slice that the window's start cuts. A source whose table has no predicate of its own sends slices only while it has a match,
or every probe would send them all the year. A partner's later reading might have matched its earlier ones, but a dormant probe's never reached the base either.

## What is promised

An independent check called this a weakening of [gaps](gaps.md). `tests/stories/test_rolling_gaps.py` tells its parts apart, for bits, peaks, sums and bags, in windows of 2, 10 and 20 minutes.

| promise | by digests |
|---|---|
| a report is exact over all that it does not leave out | holds |
| of a node that is back, only a gap in its log is left out | holds: a reboot takes under 25 s, and after a partition every window is completed |
| a source that is cut off keeps all that the base has of it | holds, up to its last round where another query brings its readings home. `26dd028` left such a source out whole |
| it lacks at most a slice at each end of the window | holds while it sends slices. **It fails for the time before that** |

The last is `lost-probe-lacks-its-dry-past`. A probe slept for the first 15 minutes of a window of 30, and was destroyed 4 minutes before its end. It lacks 20 minutes, where `at-base` lacks under 5.
One remedy is slices from every probe all the year. The other is to fetch its earlier slices when it first matches: for a day's window and 600 probes, at the 14 bits that a slice of a sum takes, about 300 KB just as the storm begins. Neither was built.

To keep every source up to its last round, something of each must reach the base in every round, as in a join at the base. That gave `totals-long` 344 days against 549, and had two of `rolling`'s five queries refused.

## Fetching slices

The base now [asks for the slices that it lacks](../bugs/answers/lost-slice-is-never-fetched.md). A source that always sends them is asked for each. Any other is asked for those before its latest
slice with a reading that passes. That is the second remedy above, and it closes `lost-probe-lacks-its-dry-past` for windows of up to 48 slices: four hours of a window that hops by minutes, or a tumbling day.

Measured once on the 200 nodes of `rolling` nearest the base, seed 1, with a storm and no faults:

| | days in this weather | radio | frames | longest delay |
|---|---|---|---|---|
| `a52fd728` | 599 | 46.1 J | 64,615 | 7.2 s |
| with fetching | 550 | 55.4 J | 71,552 | 7.6 s |

All that was fetched was the probes' dry past: 225 answers from 95 probes, of 12 KB. Admission does not price it. The full 900 nodes were not measured.

An answer has each window's whole digest beside its slice, so those probes sent about 125 bytes each for up to an hour. For a day of 288 slices and 600 probes that would be of the order of a megabyte,
as a storm begins, through a base that takes 300 to 800 bytes a second. That is an estimate, and was not run. So such windows keep the known issue. It would take a request for slices alone, merged to a 24th of the window.

**Tried since, and not taken** (`c34382f4`). To fetch those from two probes at a time, which keeps the air clear. The expected failure then passes, and no report is later. But with a window of a day by five minutes, a relay for eight probes spent 2,793 mJ in the first three hours of a storm, against 137.
That is 0.33 J for each probe. A relay for 200 would spend 66 J on each storm after a dry day, over twice what it idles in a day, and admission would not know. A flat battery loses more than a stated gap does.

**Nor this** (`7ee732da`). To fetch only the newest 48 dry slices, which costs a long window no more than a window of four hours. The expected failure, which has five hours, then passes. A day does not: a probe that was woken in its last hour lacks 18.9 hours of its dry past, against 22.8.
That probe's radio spent 57 mJ in that hour, against 18. So a sixth of the gap would cost three times the energy as each storm begins, unpriced, and the bug would only have left its test behind.
What is left to try is a second fragment in the plan, never run, whose slices are a 24th of the window. A request can already name such a fragment, and the salvage takes slices of any length.
