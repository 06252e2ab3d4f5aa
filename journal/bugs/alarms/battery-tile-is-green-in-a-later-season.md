# From the second season on, the tile of the batteries was always green

**How it showed.** It was green while `/status` warned that a node would not last.

**Found by.** An independent check of the clients, in a real browser.

**Cause.** The console worked the season out by itself, from time 0.

**Fix.** It takes `season_left_days` from `/status`.

**Test.** `tests/serve/test_console_past.py::test_batteries_are_held_against_the_season_that_is_running`

**Cost.** None.
