# `meshjoin verify` said that a battery lasts 80 days, with no query running

**How it showed.** A run of 97 nodes behind one relay was resumed at 400 s with no store. The days were 80, and 62 in another run.

**Found by.** The author of [the fix before](../store/late-refusal-lost-with-the-store.md).

**Cause.** Nothing drains the battery. The relay sent or was sent 1,906 frames from 390 to 540 s, as the base learnt the mesh again, and none after that. The verifier takes the mean power of the 600 s after warm-up for the season's, as if the store were lost every ten minutes.

**Fix.** If the days fall short, the five minutes after a loss of the store or a stop of the whole mesh are charged once, and the rest of the run gives the rate. Its last 90 s always count, so a recovery that never ends is not hidden. The days that are shown stay as they were, and a note gives the others.

**Test.** `tests/stories/test_restores.py::test_one_recovery_in_a_short_run_is_not_held_against_the_season` and `test_but_a_drain_that_outlasts_the_recovery_is`

**Cost.** In such a run the rate may rest on as little as 90 s.

**Tried and failed.** Nothing.
