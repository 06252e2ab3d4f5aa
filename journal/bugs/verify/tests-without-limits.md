# A test could hang for ever, and an expected failure excused anything

**How it showed.** By reading. No test had a time limit. The trials that are known to be late could be late in any number of reports, or be mended, and nobody would be told.

**Found by.** The author, by reading.

**Cause.** pytest's defaults, and an expected failure that was declared at run time.

**Fix.** A test is ended after 30 minutes, with the stack of every thread. Expected failures are strict. A trial that is still late is allowed its present number of late reports, and nothing else.

**Test.** `tests/test_settings.py`, and `tests/lab/test_swarm.py::test_a_trial_that_is_still_late_is_no_later_and_breaks_no_other_promise`

**Cost.** None.

**Independent check.** Read: the trials that are still late keep both old assertions, and gain a bound. Only their lateness is excused, and no trial's seed or workload changed. Stricter than before.
