# Joins of three tables, which admission was right to refuse

**Problem.** Four drawn trials failed because a query over three tables was refused for the base's time: seeds 6719 and 8063, and
2047 and 2082 with 900 nodes. Each asks which probes lie between a raining gauge and one that has more rain, as `DISTINCT` or as
`count(DISTINCT ...)`, in windows of five or ten minutes. We suspected the estimate, and timed the windows.

| seed | estimated | the trial's own windows | every reading passing its filters |
|---|---|---|---|
| 6719 | 9.0 s | 0.6 to 2.5 s | stopped at the sandbox's limit of 15 s |
| 8063 | 9.9 s | 0.4 to 1.0 s | the same |
| 2047 | 99 s | not timed | not timed |
| 2082 | 15 s | not timed | not timed |

**Options.**

1. *Assume a faster DuckDB, or allow more time.* The small trials would have passed, as their weather is mild. But the same
   queries would have been suspended in a downpour, which is when they are wanted.
2. *Do less work.* With 60 readings for each station, three stations that meet give 216,000 rows, and the answer needs one. Any
   probe reading that passes will do, and `w.mm > g.mm` holds for some pair exactly if it holds for the highest and the lowest.

**Chosen:** the second, as a rewriting of the SELECT (`query/answers/thinning.py`). DuckDB still gives the answer, and a table
that is thinned counts as one reading a station in the estimate.

| seed | estimated | the trial's own windows | every reading passing its filters |
|---|---|---|---|
| 6719 | 0.02 s | 0.02 s | 0.02 s |
| 8063 | 0.02 s | 0.02 to 0.03 s | 0.02 s |
| 2047 | 0.04 s | 0.03 to 0.04 s | 0.05 s |
| 2082 | 0.03 s | 0.03 s | 0.06 s |

All four trials now keep every promise, and are among the saved ones.

**Left as it is.** The mesh still sends every reading that takes part in a match. A `count(*)` or a `sum` over three tables needs
all its combinations, and is refused as before. So is a join that is thin in meaning but has a subquery, an outer join or a `LIMIT`.
