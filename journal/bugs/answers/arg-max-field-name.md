# A row that was cast to text named a field least_arg_max

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** `SELECT t::VARCHAR FROM (SELECT arg_max(...) FROM a JOIN b ...) t` showed the field under the name of the macro that settles ties.

**Found by.** An independent check.

**Cause.** DuckDB names a column after the text of its call, which had been rewritten.

**Fix.** A query that could show such a name is not rewritten. Its ties are [broken alike by every strategy](ties-in-asof.md) instead.

**Test.** `tests/query/sandbox/test_ties.py::test_a_whole_row_names_its_field_after_the_call_that_was_written`

**Cost.** In such a query a tie need not go to the least value, unless the call is given a name.

**Tried and failed.** Nothing.
