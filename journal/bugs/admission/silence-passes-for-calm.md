# After a restart or a quiet hour, a query was priced as if bursts of loss had ceased

**How it showed.** With 15% loss in bursts of 3 s, a query is refused. The base restarts, and the same text is admitted.

**Found by.** An independent reading of [an earlier fix's cost](quiet-mesh-hides-spells.md).

**Cause.** The finding was not stored, and it lapsed after an hour with no evidence. It also lapsed in the first round in which sources spoke again, before they could have reported a burst.

**Fix.** It is stored with the rest of the channel's state. After a silence or a restart it ends only when enough sources have sent for four minutes, and few have met a burst.
Enough is half as many as before. After an hour, it is as few as could show the bursts: four on a small mesh.

A mesh that had never spoken still had no finding, and nor had one whose warm-up was two minutes. Now [the survey shows the bursts](../../decisions/bursts-in-the-survey.md), before any query sends.

**Still open:** bursts that the survey cannot see, as when they begin later while the mesh is silent. The first query is then judged by its own traffic, and runs on with a warning if its first window ends first.

**Test.** `tests/base/test_silence.py`. Its last test shows what is open, and is expected to fail.

**Cost.** After a gale that passes, a mesh in which almost nothing sends prices the bursts until something does. An operator can override the refusal, and that query's traffic then clears the finding.
While there is a finding, the store's state `harsh air` holds three values and not one. Older stores open as they are.

**Tried and failed.** To store the finding was not enough: a starting base dates it by its last round, which is -1 until the first begins, and that cleared it.

**Since then,** [the query's own traffic shows them in time](lasting-bursts-are-not-priced.md), and that test passes.
