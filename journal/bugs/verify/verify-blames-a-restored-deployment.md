# `meshjoin verify` called the windows late that a restored deployment reported again

**How it showed.** A backup was restored. Every window since came again, exactly, and the run failed.

**Found by.** An independent check.

**Cause.** The verifier allowed only for the time in which no gateway reached the base. The restored store has nothing of the time before that either, back to the backup.

**Fix.** A restored store notes where its backup ended. From then until a gateway next met the base, by the emulator's record, counts as an outage. The verdict names it.

**Test.** `tests/service/test_processes.py::test_a_restored_base_has_the_later_changes_of_the_fleet_back_from_its_gateway`

**Cost.** The backup's end is taken on the store's word. A restore by an earlier release left no note.

**Tried and failed.** Nothing.
