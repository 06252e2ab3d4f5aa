# A page's act covered what it had never shown

**How it showed.** A page that had lost contact acknowledged an alarm that had since turned severe. A rule that was saved, or a drop that was confirmed, silently undid another tab's change.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** Only Replace told the base what the page had seen.

**Fix.** Acts send `seen`, a rule sends `replaces`, and Drop sends `If-Match`. The base refuses each if it has been overtaken.

**Test.** The last three tests of `tests/serve/test_console_freshness.py`

**Cost.** An operator's act on alarms may now hold 1 MiB, so that 5,000 still fit.

**Tried and failed.** Nothing.
