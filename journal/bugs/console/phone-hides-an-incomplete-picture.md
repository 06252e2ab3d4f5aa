# A phone's first screen did not say that nodes were cut off

**How it showed.** Six were, and it showed one small "provisional".

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** The places come before the tiles there.

**Fix.** The banner repeats that tile, unless it is green.

**Test.** `tests/serve/test_console_freshness.py::test_a_phones_first_screen_says_that_the_picture_is_incomplete`

**Cost.** One line of the screen.

**Tried and failed.** Nothing.
