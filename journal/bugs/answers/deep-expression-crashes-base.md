# A chain of 400 casts passed planning, and then killed the base

**How it showed.** `WHERE x::INT::INT...` in `queries.sql` ended the whole run with a `RecursionError`.

**Found by.** The audit of `fc189c9`.

**Cause.** Only parentheses were limited, and only planning caught the error. The chain is printed as nested `CAST`s,
and the cost model parsed that again. Whether any pass overflowed also depended on how deep its caller was, so a text
could pass once and fail after a restart.

**Fix.** Depth is limited by counting: 64 levels in the tree, and 24 of expressions within each other in every text that
sqlglot parses, including those that the engine prints. Planning and pricing are done together in `Catalog.candidate`,
which turns any such failure into a refusal.

**Test.** `tests/base/catalog/test_hard_texts.py::test_a_long_chain_is_refused_or_answered`

**Cost.** A query that is nested more deeply is refused.

**Independent check.** 22 nested `CASE`s, a sum of 40 counts, 47 joined texts and 24 branches of `UNION` were all admitted.
