# Retention removed the notice of a rebuild within a minute

**How it showed.** A deployment that was older than `keep_days` rebuilt its store at a start. The notice was gone a minute later.

**Found by.** An independent check.

**Cause.** The store is opened before the time is known, so the notices of a start were dated 0.

**Fix.** The loop dates them once its clock is sure. That includes those which are left while it doubts the clock, and goes on from the store's last time.

**Test.** `tests/service/test_rollback.py::test_a_starts_notices_have_its_time`
The script that first showed it was run with `keep_days` made live, as for [the young window](retention-gives-up-a-young-window.md).

**Cost.** One more commit at a start that has such a notice.

**Tried and failed.** Nothing.
