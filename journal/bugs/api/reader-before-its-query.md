# A client that came before its query did not count as a reader

**How it showed.** It subscribed, the query was submitted, and it was away during a wipe: the windows from 330 s to 600 s never came.

**Found by.** An independent tester, attacking `95bbca4`.

**Cause.** `Backend.note_reader` ignored a name that no query had yet.

**Fix.** Any well-formed name is noted, until the names come to 20,000 characters in all. Beyond that only those of queries are, so that no viewer can fill the disk.

**Test.** `tests/serve/test_cursors.py::test_a_client_that_came_before_its_query_misses_no_window_in_a_wipe`.

**Cost.** `clients.cursor` may hold names that no query ever takes.

**Tried and failed.** Nothing.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
