# After a text gained an optional table, places with no source of it never cleared

**How it showed.** A rain total was given a `LEFT JOIN` to probes. A catchment that never had one stayed unknown.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [An earlier fix](lost-partner-clears-an-alarm.md) took any new use with no source for a lost one, and compared with the text from the window's start.

**Fix.** It is lost only if no row can do without it, or the place had a source of that table under the text that last matched.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_table_that_a_new_text_adds_blinds_a_place_only_if_it_is_needed`.

**Cost.** None.
