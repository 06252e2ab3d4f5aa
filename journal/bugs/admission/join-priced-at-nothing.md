# A join over renamed readings, or over a `UNION` of very many parts, was priced at nothing

**How it showed.** `FROM (FROM rain) r(n, t) JOIN soil s ...` has 4.7 million rows in each window, and was admitted. So was a join over sixteen parts, written as four `WITH`s of which each names the one before it twice.

**Found by.** An independent check of [the fix before](union-is-priced-by-one-side.md).

**Cause.** Pricing cannot tell which column a name in such a list stands for, and it stops splitting a union at a bound. What it cannot see it leaves out.

**Fix.** Both are refused, with a plainer spelling (`query/answers/uncountable.py`): a list of names over a table or a `*`, in a join that reads sensor tables twice or more, and a union that pricing leaves unsplit, in one that reads them over [fifteen times](three-table-union-is-refused.md). A text that was admitted earlier goes on.

**Test.** `tests/base/catalog/test_budget.py::test_a_join_of_readings_that_would_be_priced_at_nothing_is_refused`

**Cost.** They are refused even if their windows are small. A text that reads sensor tables over fifteen times is unnested twice.

**Tried and failed.** Nothing. To raise the bound only moves it, since each `WITH` can double the parts.
