# Trial 12055: a wave is lost just after the base starts, and the base takes its own absence for a jam

**How it showed.** At `8538d5e`, 4 reports of the window to 1050 s name up to 33 reachable sources. A revision clears them 16 s later. At `42876b1` the trial held.

**Found by.** The saved trial.

**Cause.** The base starts again at 1045 s. At 1060 s a partition takes all but one of its usable neighbours, before the round of 650 sources has come. Requests try the dead neighbours one by one until 1076 s.
Batches that waited for the base came over 40 s late, so from 1080 to 1096 s it judges the waves jammed, and asks only a few. The last 104 sources are asked with 13 s left, through one neighbour, behind 33 parents.

It held by luck. Replayed from 1035 s with six other seeds of the air, `42876b1` is late in 4 and `8538d5e` in 5. But `8538d5e` names far more sources: 1,929 against 139.
That is not its scheduler: the old rules, from the same state, name 1,013 in three seeds where the new name 1,026. Which change to the nodes or the planner led to a worse state, if any did, was not traced.

**Fix.** None. It holds with [three mends that were left out](three-mends-for-the-last-seconds.md), as they make a lasting overload worse.

**Test.** The saved trial.

**Cost.** None.

**Tried and failed.** Each makes the saved air hold, and none mends the incident. Six seeds from 1035 s, the saved one among them:

| | seeds that are late | sources named |
|---|---|---|
| `8538d5e` | 6 | 1,962 |
| a batch's delay counts from when the base started | 4 | 963 |
| the last chance of [trial 6071](trial-6071.md) | 5 | 837 |
| both | 4 | 417 |

The first rule harms trial 940002, where the verdict after a restart was of use. With both, its window to 1110 s is late in 3 of 3 seeds; with the second alone in 1, and with neither in none.
What remains is some 600 sources to be asked through one neighbour in 30 s.

## Later at `3464248b`

16 reports, of the four ends of windows from 1050 to 1140 s, name up to 371 reachable sources. At `5d9dc3ff` there were still 4. No other promise is broken.
The cause of the change is [storing each round's evidence](../store/readings-wait-unsaved.md): with only that switched off, the 4 are back. The base also crashes at 409 s, in the warm-up, and now returns with the readings that it had, which may be where the two runs part. The lateness still begins with the incident above.
That fix mends a loss of data, so it stays. The second version of [the three mends](three-mends-for-the-last-seconds.md) was tried on this air, and left 8. The trial is unchanged, and its test allows 16.
Between the same two commits trial 940012 went from 53 late reports to 1. At `016d98d3` the other 124 saved trials have the counts that they had.
