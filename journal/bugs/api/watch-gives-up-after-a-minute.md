# `query watch` gave up on a base that was away for a minute

**How it showed.** The command ended with an error after 60 s without a base. Its help says that a restart loses no report, and the manual that `watch` waits two minutes.

**Found by.** An independent check of the release `a52fd728`, by reading.

**Cause.** The command had a patience of its own, half that of `Client`.

**Fix.** It has none, and so waits as long as `Client` does.

**Test.** `tests/cli/test_patient_watch.py`.

**Cost.** A base that is gone for good ends the command a minute later.

**Tried and failed.** Waiting for ever was rejected on paper. The two minutes are documented, and a watch that is silent while its base is dead looks like dry weather. No report is lost, as `--after` goes on from the last.
