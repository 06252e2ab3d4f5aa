# Among several bases, a slow export failed

**How it showed.** A client said that no base answered if an export was silent for 20 s, as while it waits for its turn. For a query called `stream`, 5 s were enough. This was shown with a stand-in for the base.

**Found by.** An independent check of the clients and connectors.

**Cause.** Every read but a plan had the short limit that finds a frozen base.

**Fix.** An export has the client's own 120 s, as with one base.

**Test.** `tests/serve/test_export_edges.py::test_among_several_bases_an_export_may_take_a_minute_to_begin`

**Cost.** A base that freezes during an export is given up after 120 s, not 20.
