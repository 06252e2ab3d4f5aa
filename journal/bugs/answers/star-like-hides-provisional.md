# After an item that stands for several columns, a total that lacked a gauge was not provisional

**How it showed.** `SELECT * SIMILAR TO 'y|kind', catchment, sum(mm) ... GROUP BY ALL` published a firm total without a
sleeping gauge.

**Found by.** The audit of `fc189c9`.

**Cause.** A summary's key is found by its place in the select list. Only a bare star, `COLUMNS` and `unnest` were known
to shift that place. So the key was looked for in another column, and matched nothing that the gauge could change.

**Fix.** No key is taken at or beyond an item that holds a star anywhere but in `count(*)`, or `unnest` in any spelling.
Two siblings went with it: a cast with no alias was taken to have its column's name, and a key of a type such as
`INTERVAL` could be shown in two ways.

**Test.**
`tests/query/answers/test_influence.py::test_a_total_that_lacks_a_gauge_is_provisional_wherever_its_key_stands`

**Cost.** More rows of such queries are provisional while a source is missing.

**Independent check.** Renamed columns, `UNION BY NAME` and aliases that shadow a key were run with sleeping nodes. No firm row was false.
