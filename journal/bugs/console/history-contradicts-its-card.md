# An open History did not follow its alarm

**How it showed.** It lacked an escalation or a withdrawal that the card showed.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** It was read once, when it was opened.

**Fix.** It is read again whenever the alarm has a later event.

**Test.** `tests/serve/test_console_freshness.py::test_an_open_history_follows_its_alarm`

**Cost.** One request for each such event.

**Tried and failed.** Nothing.
