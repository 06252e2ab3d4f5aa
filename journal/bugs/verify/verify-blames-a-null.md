# `meshjoin verify` called a column of bare `NULL`s false

**How it showed.** `SELECT NULL AS n FROM rain` was answered rightly, and the verifier said that `n` had the wrong type.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** Such a column has no type. The run writes it as text, and the verifier allowed text only where the truth is text.

**Fix.** A column whose true type is `NULL` may be written as any type. Its values are compared as before.

**Test.** `tests/verify/test_static_queries.py::test_a_column_of_bare_nulls_is_not_called_false`, and `::test_but_a_value_in_it_is`

**Cost.** None.
