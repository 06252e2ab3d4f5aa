# A disk that fills while the base starts counts as a failure of its program

**How it showed.** The run exited with 1, and `meshjoin verify` called it broken for good, though nothing was lost.

**Found by.** An independent tester of the operator's tools.

**Cause.** The emulator proved that there was room, but the base opens its store a second later, and that error escaped.

**Fix.** The base's process waits for room and starts again, as a node does for its flash. If that takes long, the emulator records a pause.

**Test.** `tests/emulator/processes/test_base_process.py::test_a_base_whose_disk_fills_as_it_starts_waits_for_room`

**Cost.** None. There is no service until the base has started, as before.

**Tried and failed.** Nothing.
