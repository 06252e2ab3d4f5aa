# A variable in the shell cost a member its data

**How it showed.** With `ETCD_DATA_DIR` set, a member set its sound data aside, and enrolled itself again and again.

**Found by.** An independent check, on real processes.

**Cause.** etcd got the shell's variables, and any failure of it was blamed on its data.

**Fix.** etcd gets only `PATH` and `ETCD_UNSUPPORTED_ARCH`. Data is blamed only after two quick failures, and only if etcd does run on new data on the same disk.

**Test.** `tests/standby/test_member.py::test_settings_of_etcd_in_the_environment_are_ignored` and `tests/standby/test_member.py::test_an_etcd_that_cannot_run_at_all_costs_no_data`

**Cost.** A damaged member is replaced a few seconds later.

**Tried and failed.** Nothing.
