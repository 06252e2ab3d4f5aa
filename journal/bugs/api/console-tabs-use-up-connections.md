# Six tabs of the console used up the browser's connections

**How it showed.** A seventh tab never loaded.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Each held a stream open while there was no news, and a browser has six connections to a host.

**Fix.** The console's stream ends once it has caught up, and is opened once a second. Its name holds its place in between.

**Test.** `tests/serve/test_console.py::test_more_tabs_than_a_browser_has_connections_all_stay_live`

**Cost.** A fifth request each second, and a report shows up to a second later.

**Tried and failed.** Nothing.
