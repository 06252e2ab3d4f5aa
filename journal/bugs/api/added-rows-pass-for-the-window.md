# A file of a revision's added rows passed for its whole window

**How it showed.** `download?scope=report` had the same name and `window_status` as the whole window, with 18 of its 36
rows.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A file told only of its window's status.

**Fix.** A file that lacks rows of earlier reports says `complete-added-rows` or `incomplete-added-rows`, in its name
and within.

**Test.**
`tests/serve/routes/test_reports.py::test_a_download_of_the_rows_that_a_revision_adds_does_not_pass_for_the_window`

**Cost.** `window_status` has two more values, and is now also in Parquet's metadata and at the head of GeoJSON.

**Tried and failed.** Nothing.
