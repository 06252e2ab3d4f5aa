# The first keystroke turned the editor's Replace button into Discard

**How it showed.** `test_a_query_is_paused_resumed_replaced_and_dropped` failed once in three full runs. The audit log had no `PUT`, yet the editor had closed.

**Cause.** The console patches elements by position. Discard appeared before the button that submits, so that button's element became Discard, and a click that was aimed at it threw the draft away.

**Fix.** Discard is always there, and hidden while there is nothing to discard. The test that failed is unchanged.

**Test.** `test_typing_does_not_turn_the_button_that_submits_into_the_one_that_discards`
