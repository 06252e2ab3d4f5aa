# A program that paged until an empty page got no reports after a wipe

**How it showed.** The `Client.reports` of `a52fd728` gave nothing, and no error.

**Found by.** An independent check of the fixes.

**Cause.** Only a new header said that more was to come.

**Fix.** The request waits for its page for up to 100 s, and then gets what there is, or 503. `wait=false` asks for the header in its place.

**Test.** `tests/serve/test_arrears.py::test_no_page_is_empty_while_a_report_is_being_made_for_it`

**Cost.** A poller with a short timeout must try again, as while the base was away.

**Tried and failed.** Nothing.
