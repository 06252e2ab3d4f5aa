# A user whose removal was lost changed a table before a gateway connected

**How it showed.** Both copies went back. She loaded a table, and was removed once the gateway connected. Nothing named her table.

**Found by.** An independent check of the fixes.

**Cause.** Users are let in before any receipt has been seen, and her change passed for a later word.

**Fix.** Only in part. If a receipt removes a user, all that differs from it is named, even if it was set since the start.

**Test.** `tests/service/test_rollback.py::test_a_user_whose_removal_was_lost_is_shut_out_from_the_first_answer`, which asserts that and is expected to fail for the rest.

**Cost.** Proper changes from those minutes are named too.

**Tried and failed.** To hold back named users until a gateway has connected would close it, and is not built. Every restart with the wires down would then shut the duty officers out of their alarms.
