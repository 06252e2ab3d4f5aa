# One wipe of the base made `meshjoin verify` excuse a season that was broken

**How it showed.** Harsh air left 135 days of 180. With a wipe five minutes before it, the verifier passed the run: 241 days "if the base need not learn the mesh again".

**Found by.** An independent check of [the fix before](verify-repeats-a-recovery.md).

**Cause.** The second figure took its rate up to the end of the drain, and 20 quiet minutes thinned it.

**Fix.** The rate is that of the time in which windows are owed, less the recoveries. The last 90 s of the run can only raise it, or make up a sample that is shorter than 90 s.

**Test.** `tests/stories/test_restores.py::test_nor_does_a_recovery_let_the_quiet_after_the_run_hide_a_drain`

**Cost.** None. Whatever is spent in the five minutes of a recovery is still charged once, whatever its cause.

**Tried and failed.** Nothing.
