# A name that DuckDB binds to something else was pushed down, and complete windows were wrong

**How it showed.** Complete windows had false rows, or lacked true ones, for six rare shapes of SQL:

- the outer table is called `alias`, and `alias.mm` means an item of a subquery's select list;
- a `SEMI` or `ANTI` join hides a column within a subquery over lookup tables, so the name is the outer query's;
- such a subquery reaches the outer query through a call such as `zone.abs()`;
- an `ON` after a comma names a column, or a struct such as `pos`, that a nearer table has too;
- a bare name is that of an earlier `USING` with a subquery, and a later table has it too;
- a subquery stands in the `ORDER BY` after another's parentheses, and so sees that one's tables first.

**Found by.** An independent tester found the first two. A fuzzer found the rest, or confirmed them: it gave each table's columns a type of their own, and asked DuckDB for the type of each name.

**Cause.** `query/sql/scope.py` took a name for a table's as soon as that table had such a column, and took a subquery for a constant by reading its text.

**Fix.** DuckDB must bind a subquery by itself before it counts as a constant. A name is resolved only if its table is in plain view, or nothing else could bear it. A subquery is paired with the outer table only if all that stands between them is known to give no names. A table called `alias` is not understood.

**Test.** `tests/query/pushdown/test_names.py`

**Cost.** Such conditions are left to the base. Planning binds each subquery over lookup tables once or twice more. The plans of the example scenarios, of the documents' examples and of 500 drawn queries did not change.

**Tried and failed.** Nothing. To compare DuckDB's plans for the text as written and with every name spelt out would be surer still, but a name that is not understood cannot be spelt out.
