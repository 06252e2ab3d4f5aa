# A percentile written with `WITHIN GROUP` was taken for a listing, and published a false row for good

**How it showed.** With one gauge asleep, `percentile_cont(0.5) WITHIN GROUP (ORDER BY mm)` gave the median of the
others as a true row. The revision added the right one, and the window ended complete with two medians.

**Found by.** The audit of `fc189c9`.

**Cause.** The engine listed what makes a summary, and trusted all else. DuckDB's parser turns `percentile_cont` into
`quantile_cont`, so the name that was written is in no catalog.

**Fix.** `query/sandbox/kinds.py` reads DuckDB's own tree, and lists what is known to be monotone: clauses, joins, kinds
of expression, and calls that the catalog shows to be scalar, through any number of macros. All else is a summary. The
verifier finds an aggregate by asking DuckDB to bind a bare column beside it. It used to look for a row over no
readings, which `unnest(quantile_cont(...))` does not give.

At first that made a summary of `node = ANY([1, 2])`, which DuckDB writes as a subquery, and a listing of a query with an
unused `WINDOW`. The verifier disagreed on both, and they are again what they were.

**Test.** `tests/query/sandbox/test_kinds.py::test_the_engine_takes_for_a_summary_all_that_is_not_known_to_be_monotone`
and `::test_so_does_the_verifier`

**Cost.** A SELECT or a join in parentheses of its own is now a summary, as the verifier always took it to be.

**Independent check.** The engine's and the verifier's verdicts were compared on 194 texts. They differed on the two above, which were mended.
