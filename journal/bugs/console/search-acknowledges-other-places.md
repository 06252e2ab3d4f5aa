# Acknowledge all took places that were not searched for

**How it showed.** `catchment 1`, or a gauge's whole name, found others too.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** Each word matched anywhere, even within numbers and in the hidden numbers of nodes.

**Fix.** A whole name finds only what has it. Otherwise numbers must be whole and stay with their word, and only what a card shows is searched.

**Test.** `tests/serve/test_console_freshness.py::test_a_search_finds_only_what_it_names_and_only_that_is_acknowledged`

**Cost.** `Mill` no longer finds `Upper Mill`, if a station is called Mill.

**Tried and failed.** Nothing.
