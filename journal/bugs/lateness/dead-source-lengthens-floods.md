# One dead source made a whole district send the same readings again and again

**How it showed.** In saved trial 246379 a district of 29 sources joins through a thin chain in harsh air. Answers took up to 50 s, and a window named a reachable source.

**Found by.** The author, when a longer roll call changed that trial's air.

**Cause.** A flooded request has one span, which covered the needs of all whom it named. One source had died just after it was first heard, and its need grew ever longer.
So each flood had the living send 100 s of readings, where 40 were lacking.

**Fix.** A source that has ignored two floods is still named, but does not set the start of the span while more than 12 others would have to answer for it.

**Test.** `tests/base/backfill/test_flooded.py::test_a_source_that_ignores_floods_does_not_make_a_crowd_send_its_longer_span`, and that trial.
With 12 seeds of the air it failed with 5, and then with 3. So it is still marginal.

**Cost.** If such a source lives after all, it needs a routed request or a later flood for its older readings.

**Tried and failed.** Nothing.
