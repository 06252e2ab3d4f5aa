# `meshjoin verify` passes a wiped base that fails its readers

**How it showed.** A base was made to ignore a reader after a wipe, or to make it no stand-ins. The reader lacked windows, and the run passed. The real base is not known to do either.

**Found by.** It was a recorded cost of [stand-ins](../../decisions/stand-ins.md), but not among the known issues.

**Cause.** Only the base records what readers asked, and the verifier reads no stand-ins.

**Fix.** None yet: it is listed as `verify-trusts-a-wiped-base`. Stand-ins' rows could be judged like any others. To demand them takes a record of readers' requests, in the mesh's time, that the base's loop does not write.

**Test.** `tests/verify/test_after_a_wipe.py`, which is expected to fail.

**Cost.** None.
