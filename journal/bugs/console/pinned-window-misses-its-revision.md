# A pinned window missed its revision

**How it showed.** It was revised over 120 windows later, and the page and its download kept the old rows.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** Revisions were taken only for windows on the timeline.

**Fix.** The pin follows the stream by itself.

**Test.** `tests/serve/test_console_freshness.py::test_a_pinned_window_is_revised_even_after_it_has_left_the_timeline`

**Cost.** None.

**Tried and failed.** Nothing.
