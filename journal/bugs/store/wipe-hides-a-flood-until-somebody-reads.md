# After a wipe, a flood in an open window raised no alarm until somebody read reports

**How it showed.** A gauge was cut off during its flood, and returned after the wipe. And the other way round, a request for lost rows raised a cleared flood's alarm again.

**Found by.** An independent check of the fixes.

**Cause.** [Stand-ins](../../decisions/stand-ins.md) left alarm rules out: they were no readers, and judged every window that came afresh.

**Fix.** A rule is a reader that was caught up. It asks for the windows that were open, and does not judge again one that was final.

**Test.** `tests/stories/test_wiped_readers.py::test_an_alarm_rule_is_a_reader_too`, and the one after it

**Cost.** A simulation with alarm rules now reports open windows afresh after a wipe.

**Tried and failed.** Nothing.
