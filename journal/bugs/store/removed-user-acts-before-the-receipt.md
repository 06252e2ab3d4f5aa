# A user whose removal was lost changed a table before a gateway connected

**How it showed.** Both copies went back. She loaded a table, and was removed once the gateway connected. Nothing named her table.

**Found by.** An independent check of the fixes.

**Cause.** Users are let in before any receipt has been seen, and her change passed for a later word.

**Fix.** A lone base that has users answers nothing until a gateway has shown its receipt, or has had 10 s to dial. If none does, [it cannot be helped](../../decisions/lost-store.md#what-no-design-can-do). If a receipt removes a user, all that differs from it is named, even if it was set since the start.

**Test.** `tests/service/test_rollback.py::test_a_user_whose_removal_was_lost_is_shut_out_from_the_first_answer`, whose case with no gateway is expected to fail.

**Cost.** With no gateway, such a start takes 10 s longer. Proper changes from those minutes are named too.

**Tried and failed.** To hold back named users until a gateway has connected would close it, and is not built. Every restart with the wires down would then shut the duty officers out of their alarms.
