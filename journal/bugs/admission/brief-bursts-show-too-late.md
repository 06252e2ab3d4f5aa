# Bursts of half a second showed only after the first windows

**How it showed.** In [drawn workload](../../checks/drawn-workloads.md) 10120 the first news of a burst came at 306 s, so both queries kept the price of steady links. Workload 5059 had been refused in time only by luck: with one query fewer at the start, it lasted 137 days.

**Found by.** The drawn workloads.

**Cause.** [The survey](../../decisions/bursts-in-the-survey.md) cannot tell such bursts from lopsided links, and the base assumed the better of the two.

**Fix.** It assumes the worse. A dispersion of over 1.18, and two standard errors over 1, is priced as lasting bursts until a few sources have sent for four minutes and met none. That outlasts a restart, in the form that the state `harsh air` already had.

| of 80 drawn surveys, with all hellos in | steady | lopsided | bursts of 0.5 s |
|---|---|---|---|
| pass that limit, which was chosen on them | 0 of 27 | about 4 of 27 | 17 of 26 |

**Test.** `tests/base/test_brief_bursts.py`

**Cost.** On some lopsided meshes a query that only just fits is refused. It can be overridden, and its traffic then clears the doubt. No frame changes.

**Tried and failed.** Counting the copies of each frame that reach the base, as bursts take several acknowledgements in a row. Half of the lopsided meshes also had four copies of some frame, and 10120 had just one frame with more than two.

**Still open** (`bursts-show-too-late`). A mesh of under about 30 nodes often has too few links to tell by. And bursts may begin after a query's first window: until then that mesh is the same as one that stays calm, so admission cannot tell, and the base never ends a query that has reported.
