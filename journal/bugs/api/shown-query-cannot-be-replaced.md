# A text that held its own version line could never be replaced

**How it showed.** What `query show` wrote was once sent whole through the API. After that, `show` and `replace` were always refused.

**Found by.** An independent check of the clients and connectors.

**Cause.** `show` then printed two such lines, and `replace` took the last, which was the old one.

**Fix.** It takes the first.

**Test.** `tests/serve/routes/test_replacing.py::test_a_text_that_holds_an_old_version_line_can_be_shown_and_replaced`

**Cost.** None.

**Tried and failed.** Nothing.
