# A user whose removal was lost changed a table before a gateway connected

**How it showed.** Both copies went back. She loaded a table, and was removed once the gateway connected. Nothing named her table.

**Found by.** An independent check of the fixes.

**Cause.** Users are let in before any receipt has been seen, and her change passed for a later word.

**Fix.** At every start of a lone base that has ever heard its mesh, a named user's change is refused until [the gateways have vouched for the store](snapshot-reports-by-the-old-fleet.md). The users are then read again on the base's loop, so a change that waited cannot slip in behind the removal.
A base that has users answers nothing until a gateway has shown its receipt, or has had 10 s to dial. If a receipt removes a user, all that differs from it is named, even if it was set since the start.

**Still open.** Until then she can read, and acknowledge. [No base can tell her from the duty officer](../../decisions/lost-store.md#what-no-design-can-do), who must see and acknowledge the alarm that no gateway is connected.
An acknowledgement bears her name and ends no alarm. Shelving and withdrawing are refused. To allow that much is a choice.

**Test.** `tests/service/test_unvouched_start.py::test_no_user_changes_anything_until_a_gateway_has_vouched_for_the_users`. What is open is the expected failure of `tests/service/test_rollback.py::test_a_user_whose_removal_was_lost_is_shut_out_from_the_first_answer`.

**Cost.** After a restart with the wires down, only the owner's token changes anything, and the start takes 10 s longer.
