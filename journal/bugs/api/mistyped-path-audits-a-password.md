# A mistyped path put a receiver's password into the audit log

**How it showed.** It was sent to `/api/v1/alarms/receivers/a`.

**Found by.** An independent check of that fix.

**Cause.** [The fix for names](audit-drops-body-of-receiver-names.md) sought the word only at the path's start.

**Fix.** It counts anywhere but under a query, table, question, rule or the fleet.

**Test.** `tests/serve/test_guards_and_handlers.py::test_only_a_receivers_own_body_is_left_out_of_the_audit_log`

**Cost.** None.

**Tried and failed.** Nothing.
