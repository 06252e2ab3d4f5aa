# A copy of a base could make the real one skip reports that it had never sent

**How it showed.** The copy left a higher cursor at the same broker.

**Found by.** An independent check of the fixes.

**Cause.** [The retained cursor](restore-repeats-mqtt.md) was one number, which spoke for all below it.

**Fix.** It lists the spans of numbers that were taken, and only those are skipped.

**Test.** `tests/serve/test_mqtt.py::test_the_cursor_that_a_copy_of_the_base_has_left_makes_it_skip_nothing`

**Cost.** A backlog is repeated if a later start has written over its spans, or it covers over 20 starts.

**Tried and failed.** Nothing.
