# A removed operator's waiting changes were still made

**How it showed.** 30 queries were admitted after the removal was confirmed.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The token was checked only as the request came in.

**Fix.** `Backend.change`, through which every change to the store goes, checks it again on the base's loop, where removals commit too.

**Test.** `tests/service/test_users.py::test_what_an_operator_has_sent_is_not_carried_out_after_their_removal`

**Cost.** One more search of the tokens for each change.

**Tried and failed.** Nothing.
