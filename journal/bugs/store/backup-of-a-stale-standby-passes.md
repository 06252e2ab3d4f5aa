# A backup of a standby that had hung lacked what was confirmed

**How it showed.** `meshjoin backup` exited with 0, and the restored base lacked a table that had been confirmed 10 s before.

**Found by.** An independent check, on real processes.

**Cause.** It read the local store, and never asked etcd.

**Fix.** `standby/confirmed.py` asks etcd for the head, with a write, and gives the store 15 s to reach it. The copy must then be at that head, or at a later entry of the log.

**Test.** `tests/standby/test_follower.py::test_a_backup_must_hold_all_that_was_confirmed_and_nothing_else`

**Cost.** A backup of one of several bases needs a quorum of etcd.

**Tried and failed.** Nothing.
