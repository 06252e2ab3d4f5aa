# A page stayed out of date after a restart of the base

**How it showed.** It had been signed in with a lasting token. One failed request during a reload also left a form that never tried again.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** The page kept only the temporary token, which ends with the base.

**Fix.** It holds the given token in memory, and answers a 401 with a proof of it, as `Client` does. A failed start is tried again, unless that would send a lasting token over plain HTTP.

**Test.** `tests/serve/test_console_freshness.py::test_a_page_that_was_given_a_lasting_token_outlasts_a_restart_without_sending_it_again`, and the test after it. A test in `test_access.py` asserted that the page stays signed out. It now asserts that after a reload, and still that no lasting token is stored.

**Cost.** None. A reload forgets the token, and browsers make no proof on a page that came from another machine over plain HTTP.

**Tried and failed.** Nothing.
