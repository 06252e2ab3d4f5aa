# `standby init` left the MQTT cursor and the audit log on one machine

**How it showed.** The store that the other bases copied had neither. So they would send the broker every report again, and the first machine's loss would lose the earlier audit log.

**Found by.** Reading.

**Cause.** A lone base keeps both in files.

**Fix.** `standby init` copies them into the store, as far as that lacks them. A deployment that was founded earlier keeps its older audit lines on the first machine alone.

**Test.** `tests/standby/test_folders.py::test_the_brokers_cursor_and_the_audit_log_go_to_all_the_bases`

**Cost.** The store grows by the audit log.

**Tried and failed.** Nothing.
