# A stray quote in a CSV file swallowed the rows after it

**How it showed.** The thresholds after a note such as `"upper valley` were gone, and windows were complete with no
alarm. Every CSV file was read this way, an import's too. `PUT /tables` also made 0.0004 into 0, and warned only the
base's own log.

**Found by.** The audit of `fc189c9`.

**Cause.** Python's CSV reader is lenient by default, and ends an open quote at the end of the file.

**Fix.** The one reader is strict, and names the line where the quote opens. Two stray quotes make a well-formed cell,
so it also refuses a cell whose lines could each be a row. The API refuses a value that it would round. A small number
in GeoJSON no longer turns its column into text.

**Test.** `tests/scenario/test_lookups.py::test_a_stray_quote_is_named_and_swallows_no_row`,
`tests/scenario/test_importer.py::test_a_stray_quote_stops_the_import_before_it_swallows_readings`,
`tests/serve/routes/test_tables.py::test_a_table_is_refused_rather_than_rounded_or_cut_short`

**Cost.** A note of several lines is refused if it opens with a line break, or a line has the commas to reach its column, or its row has more cells than the header. A table with a fourth decimal place
must be rounded before it is loaded into a running mesh.

**Independent check.** Pairs of quotes across short rows still swallowed them: mended, with four more cases in the same test. `1,2,"upper` followed by `3,5"` is still one note, since nothing tells it from an honest one. A scenario's own fourth decimal place is rounded with a warning, as its type `DECIMAL(18,3)` says; that was left. A second check put two stray quotes in 6,480 ways. In 180, a quote that closed in an earlier column, before empty cells, still swallowed a row: mended, with one more case.
