# A console that was opened after many revisions hid a late flood

**How it showed.** A gauge returned after an hour, with a flood. A fresh page had a few green windows, and none of the red ones.

**Found by.** An independent check of the clients, in a real browser.

**Cause.** It read the last 120 reports, which were nearly all revisions, and passes over a revision of a window that it does not hold.

**Fix.** It reads the last word on each of the newest windows, by `/latest?windows=true`.

**Test.** `tests/serve/test_console_past.py::test_a_page_that_is_opened_after_many_revisions_has_the_newest_windows`

**Cost.** One more parameter in the API.
