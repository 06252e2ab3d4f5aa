# After a night's outage the base was blind for ten minutes more, and `status` was well

**How it showed.** With 40 queries of 30 s on two nodes, 11,683 of eight hours' 38,400 windows were out after three minutes. Reports go in order, so no current window could raise an alarm meanwhile. `status` exited with 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** Each window was judged and answered by itself, though nearly all had the same empty input. Each turn went through all of them several times. Those whose sources had not answered all fell due in the same last seconds. No warning looked at what was owed.

**Fix.** [The design](../../decisions/long-outage.md): an outage's older windows wait for nobody, are opened a few at a time, and share one statement and one answer where the evidence cannot tell them apart. Their revisions come after the present. `status` warns of any owed window that is past its deadline, whatever holds it up.

**Test.** `tests/base/results/test_long_outage.py`

**Cost.** Those windows name their sources at first, and each needs a revision. Some 60,000 windows still take a minute to write: `day-long-outage-is-late`.

**Tried and failed.** Nothing.
