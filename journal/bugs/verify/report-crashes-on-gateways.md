# `meshjoin report` crashed on a run with several gateways

**How it showed.** It ended in a KeyError.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The map looked up the radio energy of every station but the base, and gateways have no battery.

**Fix.** It draws the stations that are on batteries, and marks all the gateways.

**Test.** `tests/lab/review/test_page.py::test_a_run_with_several_gateways_has_its_page`

**Cost.** None.

**Tried and failed.** Nothing.
