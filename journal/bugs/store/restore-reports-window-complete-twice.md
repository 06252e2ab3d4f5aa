# After a restore by hand, complete windows were reported again by the backup's texts and tables

**How it showed.** A replacement was confirmed, and its windows were reported. A backup was restored, and the same windows came again as `complete`, with no rows.

**Found by.** The audit of `fc189c9`.

**Cause.** The emulator repeated lost changes only after a fault that it had injected itself. An operator's own repetition applies from two minutes later.

**Fix.** The emulator's copy of the catalog is part of `resume.log`, and every start of the base is given what its store lacks. The API confirms a change only once that copy has it, so
no kill can come between the two. A store that was deleted is like the oldest of backups: every window is owed again.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_a_change_that_was_confirmed_just_before_a_kill_is_in_force_after_a_restore`, and `tests/emulator/processes/test_base_process.py::test_a_change_is_confirmed_only_once_the_emulator_has_noted_it`

**Cost.** A change is confirmed one poll later, up to 25 ms. `resume.log` has a new kind of entry, and holds each lookup table that was loaded.

**Independent check.** The test of confirmation fails without the fix. Real processes gave a wiped store 64 MB of lookup tables back, in about seven seconds and with no further outage.
