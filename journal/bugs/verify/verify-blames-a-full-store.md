# `meshjoin verify` calls reports late that waited for a full store

**How it showed.** The store had no room for 115 s, and two reports were called late.

**Found by.** An independent check of the promises.

**Cause.** Nothing in the run folder tells of it. When the whole disk is full the clock waits, so it takes a limit on the store alone.

**Fix.** The emulator notes the spans in which the base says that it cannot commit, in `run.json`. In a run that has operators they delay deadlines as an outage does, and the verdict lists them, as it does a restore. They excuse nothing else, and in virtual time nothing at all.

**Test.** `tests/base/test_full_disk.py::test_the_verifier_excuses_reports_that_waited_for_room`, and the two that follow it

**Cost.** The verifier takes the base's word for those spans, and says so.

**Tried and failed.** Nothing.
