# A machine of a cluster deleted its nodes' logs before the medium had stored them

**How it showed.** The medium's disk was full as a run ended. Every saved reading was gone from every machine.

**Found by.** The audit of `fc189c9`.

**Cause.** The call that handed the flash files over also deleted them.

**Fix.** Handing over deletes nothing. The medium writes and syncs the files, and only then tells the machine to discard its
own. If that fails, it says where the logs are, and goes on to the next machine. Logs that a machine finds out of date when
it returns are set aside, and no longer erased.

**Test.** `tests/emulator/cluster/test_host.py::test_a_machine_keeps_its_logs_if_the_medium_has_no_room_for_them`

**Cost.** One more call to each machine, and a sync for each node, at the end of a run.

**Independent check.** The test fails if the closing call deletes again. The histories of the flash files came home without a sync, and now have one.
