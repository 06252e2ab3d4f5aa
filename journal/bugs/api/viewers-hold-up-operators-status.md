# Viewers held up an operator's status

**How it showed.** With 200 viewers on the CAP feed, an operator's `/status` and `/queries` waited for their whole queue.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** All roles shared one renewal of those answers, which waited for the turn of whoever had asked first.

**Fix.** Each role has its own.

**Test.** `tests/serve/test_guards_and_handlers.py::test_an_operators_status_does_not_wait_for_a_viewer_who_asked_first`

**Cost.** Up to eight such requests a second reach the base's process from each API process, for each path, where four did. The loop is still asked once a second.

**Tried and failed.** Nothing.
