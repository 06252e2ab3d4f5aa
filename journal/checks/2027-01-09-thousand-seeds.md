# A thousand seeds of the combinations

1,008 fresh seeds of [the combinations](../decisions/combinations.md) were judged against DuckDB. They ran on four commits in turn, and the draws were widened twice on the way.

| code | seeds | draws | result |
|---|---|---|---|
| `ae9edbaa` | 593: 40000 to 40161, 41000 to 41162, 42000 to 42267 | as before | all hold |
| `b9dc177c` | 204: 50000 to 50095, 51000 to 51107 | and joins whose form a leaver changes | 50005 [excluded a leaver](../bugs/answers/empty-cell-changes-the-plan.md). 50056 had [a late report](../bugs/lateness/fleet-change-just-before-a-deadline.md) |
| `6d088bfb` | 60: 60100 to 60128, 61100 to 61130 | and queries that begin at once, drops, empty cells, and a test for endless asking | 60100 excluded a leaver. 13 [asked without end](../bugs/answers/unowed-window-is-fetched-for-ever.md) |
| `d4863755` | 151: 62000 to 62038, 63000 to 63038, 64000 to 64034, 65000 to 65037 | the same | all hold |

A failing seed's first three complaints were read, and none was of a false or repeated row. The two that excluded a leaver lacked its rows for good, and said so. All 16 that failed hold with the fixes up to `3084edce`.

**What this does not show.** No one commit has had a thousand clean seeds. The first 593 held on code that had every bug which the same day's independent checks found, since their draws had none of those shapes.

**At `a52fd728`,** with its own verifier, seeds 6 and 7 were run again. Both have false totals, of [a window that ends in mid-round](../bugs/answers/complete-total-lacks-a-reading.md).

Two leads were later shown and mended: [a long fetch starved a question](../bugs/lateness/long-fetch-starves-a-question.md), and [a retired node's partners were not fetched](../bugs/answers/retired-nodes-partners-wrap.md).
