# Many windows in one plan

**Problem.** To try a rule on a season took about 14 hours, in `simulate`. The aim is 180 days of 70 stations, sampled each minute, in 30 s. That is 18 million readings, and 51,840 windows of five minutes. It must give the alarms that the base would.

## The answers

| option | |
|---|---|
| ask the sandbox for each window, as the base does | a few milliseconds each, so minutes. Kept for windows that fail together |
| remember the answers of windows that are alike | dry rain is alike, but soil and rivers never are. Not built |
| fold panes with the planner's partials | only flags and totals have them. Not built |
| add the window to every join, group and partition of the text | a second planner, with its own bugs. Not built |
| **make the text a lateral subquery of a table of windows** | chosen. DuckDB removes the correlation itself, for outer joins, `ASOF`, window functions and `LIMIT` too. A million readings take 0.06 s for totals in tumbling windows, and 0.13 s if each lies in twelve |

Rows find their windows through *panes*, the spans between the windows' edges, so that this is a hash join. With each version of a window shifted to a time of its own, the same plan answers many versions of one window.

The risk was that DuckDB's rewriting is wrong somewhere. So random queries were answered both ways. Of the first 1,500, 1,491 were answered together, and two differed. **In both it was [the base's answer that was wrong](../bugs/answers/semi-join.md).**
With that mended, 8,000 were tried, 600 of them again. One differed in the last digit of a mean. Two failed only when asked alone, and one had too large an answer.

## The alarms

| option | |
|---|---|
| feed the base's keeper of alarms, over a store in a temporary folder | it is built for revisions in any order, and reads and writes SQLite for each window. Not built |
| count matches and windows with no row, in SQL | would clear where the base does not: on skips, stopped sensors and ratings. A rehearsal that flatters a rule is worse than none |
| **call the base's pure parts in order** | chosen: `matches_in`, `floods_in`, `Gathering` and `examine`, with the record in the place of the logs |

It was held against whole simulated runs of `swarm --floods`, without their faults, but with sensors that skip, stop and fail. In 39 seeds, all of some 720 alarms had the same place, start and last match, and all but one the same all-clear.
There the run cleared three windows later. A gauge had stopped, and the base named it before its dry partners' logs had come. The rehearsal had those at once.

**The API's verb is GET,** since all else that an operator sends goes to the base's own process. A rehearsal would hold its interpreter for minutes.

## Measured

`alarm try --scenario`, from start to exit, on generated seasons of 180 days with 90 storms, in which one sample in 500 is skipped. Two fifths of the stations are gauges. Each was timed once, on a machine with more work than cores.

| rule | 70 stations | 700 |
|---|---|---|
| five-minute totals, with thresholds | 13 s | |
| hourly totals, each five minutes | 11 s | 99 s |
| rain near saturated soil | 13 s | |
| 24 hours of rain against the soil, over reports | 12 s | |

That was before an all-clear had to [cut the readings down](headroom.md). That takes two requests for each window in which some alarm may clear, one after another, and made the first two 25 s and 29 s, and the 99 s into 165, at a load of 48 on 32 cores.
Reading the scenario takes a third of the time, and at 700 stations 12 GB. The archive is read a day at a time.

## A season with more alarms

The first seasons' generator was not kept. `tests/support/long_season.py` follows its description, and its rules raise 1,000 to 3,300 alarms on 70 stations. Each figure is one run, at a load of 60 to 107 on 32 cores, so the seconds are perhaps twice a quiet machine's.

| rule | alarms | `e6619674` | `bd0061b8` |
|---|---|---|---|
| five-minute totals | 3,342 | 149 s | 21 s |
| hourly totals | 1,321 | 96 s | 21 s |
| rain near saturated soil | 2,702 | 60 s | 34 s |
| the soil rule, over reports | 984 | 60 s for 8 days, under a profiler | **147 s, which misses the aim** |

The first three give the same alarms in both. Their gain is from the [proof that a query has no top](headroom.md), which spares two requests for each all-clear. 700 stations were not timed again.

A day's window nearly always has a skipped sample. The soil rule's examination then asked for each of 96 windows of its inputs, in each mix of worst values. A live base did the same.

| change, on the soil rule | |
|---|---|
| all windows and mixes in one plan for each query | 2.5 s for an examination became 0.11 s |
| prepare a rule's cover once | that had been an eighth of the rest, by the profile |
| begin ahead, on four threads, the examinations that would follow if each found its places quiet | rejected, and not kept. It was no faster: 44% of places were not quiet, so only 79 of 228 examinations were foreseen |
| **follow storms side by side, and again in turn if an alarm was open when one began** | kept. 30 days took 20 s for about 26. There were no idle cores, so that is barely shown |

## Left

- Examinations are not batched across windows. Each of the soil rule's takes four requests, and that is the next gain.
- A window's readings must fit the sandbox, so totals of a week on hundreds of stations cannot be tried, though they can run.
- A query over reports that could not be an alarm, since it rests on over 24 hours, cannot be tried either.
- It gives alarms, and no rows.
