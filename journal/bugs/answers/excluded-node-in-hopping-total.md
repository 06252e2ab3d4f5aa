# No fast test noticed when an excluded node was left in a hopping total

**How it showed.** An independent check planted that bug in `Dossier.partials`, and the fast tests passed.

**Found by.** An independent check.

**Cause.** The only hopping query among the tests of evidence asked for flags, and no test excluded a source whose share
of a pane had come.

**Fix.** The engine was right, and has not changed. A test now excludes each source of a total in two panes, which come
as batches or as logs. It fails if either the batches' or the readings' exclusion is removed.

**Test.** `tests/base/evidence/test_dossier.py::test_an_excluded_source_is_left_out_of_every_pane_of_a_hopping_total`

**Cost.** None.

**Independent check.** Each of the two exclusions was removed in turn, and the test failed each time.
