# A plan that hung left an old window on show as the newest

**How it showed.** A failed request also left old figures, or another window's rows, standing as current.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** One loop fetched both, and passed over its failures.

**Fix.** Each has its own loop. Old figures give their time, and rows that cannot be read give way to a notice.

**Test.** `tests/serve/test_console_freshness.py::test_a_plan_that_hangs_holds_nothing_up_and_what_is_old_does_not_pass_for_current`

**Cost.** None.

**Tried and failed.** Nothing.
