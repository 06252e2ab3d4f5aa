# `meshjoin verify` calls reports late that waited for a full store

**How it showed.** The store had no room for 115 s, and two reports were called late.

**Found by.** An independent check of the promises.

**Cause.** Nothing in the run folder tells of it. When the whole disk is full the clock waits, so it takes a limit on the store alone.

**Fix.** None yet. The reports are late, and only the base knows why. The verifier would have to take its word for an excuse.

**Test.** `tests/base/test_full_disk.py::test_the_verifier_excuses_reports_that_waited_for_room`, an expected failure

**Cost.** None.

**Tried and failed.** Nothing.
