# A restored base that waited for a gateway answered a question by the old fleet, and let a new gateway misdate a move

**How it showed.** The answer was `complete`, with a gauge at its old place. So were the windows up to the gateway's addition.

**Found by.** An independent check of the fixes.

**Cause.** Questions were not refused. And any later change of the fleet put a lost one off, even of a table that no text read.

**Fix.** Questions are refused too. A later change counts only if a text that is renewed reads what it changed.

**Test.** `tests/service/test_lost_fleet.py::test_a_change_that_would_put_it_off_is_refused_until_then_even_after_a_restart`, `test_it_keeps_its_time_whatever_else_has_been_repeated`

**Cost.** No question can be asked until a gateway connects. A query of the table `nodes` was [dealt with later](new-gateway-misdates-a-fleet-change.md).

**Tried and failed.** Nothing.
