# The console stayed green while the base was frozen

**How it showed.** A query was open, and the base froze as the page asked for a window's rows. After 100 s the tiles
still said "None, proved", with no banner.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The one loop that notices a silent base also waited for rows and plans, and those requests had no time limit.

**Fix.** The details have a loop of their own, and every read has a time limit, the start of the stream too.

**Test.** `tests/serve/test_console.py::test_a_base_that_freezes_over_the_details_of_a_query_is_missed`

**Cost.** The details may follow a second later.

**Tried and failed.** Nothing.

**Independent check.** One lost answer still kept an old window on show as the newest for 120 s. A window's requests are now given up after 15 s
(`test_a_request_for_rows_that_is_never_answered_is_soon_given_up`).
