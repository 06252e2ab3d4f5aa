# The form did not say that its alarm has one severity

**How it showed.** One was acknowledged at 10 mm and rose to 95, and nobody was asked again.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** Worse means more severe, and the form's rule has a single severity.

**Fix.** The form says so, until a column of severities is chosen.

**Test.** `tests/serve/test_console_freshness.py::test_the_form_says_that_an_alarm_with_one_severity_never_asks_again`

**Cost.** None.

**Tried and failed.** Nothing.
