# A `NEAREST` join was taken for a listing, so the second nearest probe was published for good

**How it showed.** While the nearest probe slept, each gauge was paired with the next. The window ended complete with
both pairs.

**Found by.** The audit of `fc189c9`.

**Cause.** The engine and the verifier both took any join without a side for an inner join, and overlooked its other
parts.

**Fix.** Both now list the joins that are known to be monotone: inner, cross and natural, with no further part. The
engine does so on DuckDB's tree, and the verifier on sqlglot's. Any other join makes a summary, whose rows are
provisional while a source is excluded.

**Test.** `tests/query/sandbox/test_kinds.py::test_the_engine_takes_for_a_summary_all_that_is_not_known_to_be_monotone`
and `::test_so_does_the_verifier`

**Cost.** None.

**Independent check.** `NEAREST`, `ASOF`, semi, anti, lateral and nested joins were held against DuckDB or the verifier, and all were exact.
