# The independent check excused windows that a wipe brought twice

**How it showed.** `tests/outside` passed a record in which clients got second first reports, long after their deadlines, and did not compare their rows.

**Found by.** An independent tester, attacking `95bbca4`.

**Cause.** The checker was changed along with the system, to allow what the system now did.

**Fix.** Its rules for owed windows and deadlines are again what they were before. Besides, `tests/outside/wipes.py` finds every second first report across a wipe, compares the rows of a window that had been complete,
and still demands the windows that no client had seen or that awaited a source.

**Test.** `tests/outside/test_wipes.py`.

**Cost.** A record with a wipe of the base, such as the campaign's third, shows breaches whenever a reader was behind: [that issue is open](../store/wipe-trusts-what-was-sent.md). No record that CI makes has such a wipe.
Repeats after a rollback are judged as before, each against the truth.

**Tried and failed.** Nothing.
