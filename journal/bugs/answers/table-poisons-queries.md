# A table with a nameless column was confirmed, and then broke every new query and killed the base

**How it showed.** After a GeoJSON table with a property called `""`, queries that never read it got 500, and a
scheduled one ended the run. Half of a surrogate pair in a value did the same. Deep nesting and very long numbers gave
500 at once.

**Found by.** The audit of `fc189c9`.

**Cause.** The screening of a query uses the empty name for whatever is not a column, and found it among the columns.
Arrow cannot hold half a character, and every query's sandbox is given every table. The reader of GeoJSON caught only
JSON's own errors.

**Fix.** `scenario/lookups.py` refuses, in one line, a name that is blank or holds NUL, half a character anywhere, more
than 500 columns, JSON that Python cannot read, and a position that is not two or three numbers of a sane size. Of a
geometry it keeps only the type and the coordinates, since GEOS fails on some other members. The screening no longer
trips on the empty name.

**Test.** `tests/serve/routes/test_tables.py::test_a_malformed_table_is_refused_with_a_reason_and_changes_nothing`

**Cost.** Such tables are refused. The column `geometry` loses members such as `bbox`.

**Independent check.** 51 odd tables were sent: columns called `rowid`, `*` or `pos`, tables called `main` or `range`, NaN, and empty, flat and crossed polygons. Each was refused in one line, or left other queries and the list of tables working. Every polygon that was taken could be queried.
