# A name that began with `receiver` kept a body out of the audit log

**How it showed.** The log did not say what a table `receivers` was loaded with.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** `/receiver` was sought anywhere in the path.

**Fix.** It does not count in a user's name for something. A mistyped path to a receiver still keeps its password out.

**Test.** `tests/serve/test_guards_and_handlers.py::test_only_a_receivers_own_body_is_left_out_of_the_audit_log`

**Cost.** None.

**Tried and failed.** Nothing.
