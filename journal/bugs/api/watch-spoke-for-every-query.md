# `query watch NAME` set a cursor for every query

**How it showed.** After a wipe, a consumer of another query that was caught up got 14 windows again. One that was away lost five.

**Found by.** An independent tester, attacking `95bbca4`.

**Cause.** The watch began after the newest report of any query, and asked `/reports`, with no query, whether that was still kept. So it passed for a reader of everything, which never moved.

**Fix.** It asks `/reports/N` (`Client.report`), which says nothing of a place, and begins after its own query's newest report.

**Test.** `tests/serve/test_cursors.py::test_the_command_that_watches_one_query_speaks_for_no_other`.

**Cost.** None.

**Tried and failed.** Nothing.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
