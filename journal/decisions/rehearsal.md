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
