# `meshjoin verify` said that a battery lasts 80 days, with no query running

**How it showed.** A run of 97 nodes behind one relay was resumed at 400 s with no store. The days were 80, and 62 in another run.

**Found by.** The author of [the fix before](late-refusal-lost-with-the-store.md).

**Cause.** Nothing drains the battery. The relay sent or was sent 1,906 frames from 390 to 540 s, as the base learnt the mesh again, and none after that. The verifier takes the mean power of the 600 s after warm-up for the season's, as if the store were lost every ten minutes.

**Fix.** None yet. To leave recoveries out would hide one that never ends. [The documents](../docs/scenarios.md) now say what the days mean.

**Test.** `tests/stories/test_restores.py::test_one_recovery_in_a_short_run_is_not_held_against_the_season`, an expected failure. It also demands that the relay falls silent.

**Cost.** None.

**Tried and failed.** Nothing.
