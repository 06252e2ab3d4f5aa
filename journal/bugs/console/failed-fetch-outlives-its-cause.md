# "It cannot be reached" stood beside a full chart

**How it showed.** A fetch had failed, and the gauge had returned.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** The outcome of the last fetch was shown for good.

**Fix.** It is shown, in the past tense, only while some of its span is still unknown.

**Test.** `tests/serve/test_console_freshness.py::test_the_notice_of_a_failed_fetch_goes_once_the_readings_have_come`

**Cost.** None.

**Tried and failed.** Nothing.
