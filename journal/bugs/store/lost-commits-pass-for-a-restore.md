# A base that lost its own commits in a crash would have passed the verifier

**How it showed.** By reading. Since [a store that goes back is recorded as a rollback](../verify/verify-blames-a-deleted-store.md), any such loss was excused, whoever had caused it.

**Found by.** An independent check of that fix.

**Cause.** The emulator cannot tell a restore by hand from lost commits, and `outages.csv` listed either like a rollback that had been injected.

**Fix.** `run.json` lists them apart, as `restored_ms`. In virtual time, where there is no operator, each breaks a promise. For a run in real time `meshjoin verify` and `meshjoin report` name each one that they excuse, which is [now only one in a stop](../verify/verify-excuses-any-lost-commits.md).
The check from outside restores nothing, so it allows none.

**Test.** `tests/stories/test_restores.py::test_commits_that_vanish_in_a_crash_are_never_excused_in_silence`, and the doctor `lose_commits_that_no_client_had_seen` in `tests/outside/test_promises.py`

**Cost.** None.

**Tried and failed.** Nothing.
