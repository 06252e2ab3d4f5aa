# The console showed a moved gauge's rain at its new station

**How it showed.** 30 mm fell at Mill, whose gauge was then taken to Weir. Weir's page and its line in a chart had that rain.

**Found by.** An independent check of the clients, in a real browser.

**Cause.** Every node had today's name.

**Fix.** `/deployment` lists the renamings. A station's page begins at the last, and a window names a node as it was then called.

**Test.** `tests/serve/test_console_past.py::test_a_gauge_that_has_been_moved_brings_no_rain_to_its_new_station`

**Cost.** Correcting a name's spelling also ends its page's past. An export by node has all of it.
