# The console showed a dropped text's "No matches" for the query that took its name

**How it showed.** In a storm, a query with windows of an hour was green until its first window, on the word of a text
that had been dropped.

**Found by.** The audit of `fc189c9`.

**Cause.** The newest window of that name was held fresh for as long as the new text's windows last.

**Fix.** An earlier text's window expires by its own length, and never gives the all clear for another text.

**Test.** `tests/serve/test_console.py::test_a_dropped_text_does_not_speak_for_the_next_of_its_name`

**Cost.** After a replacement or a new table, a dry query shows "No data yet" until its first new window.

**Independent check.** In a browser that stayed open, a dry query was widened in a storm: by a replacement, by a table, by a resumption over a new table, and by a table that a rollback followed. Neither its line nor the tile gave the all clear.
