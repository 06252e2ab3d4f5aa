# Holding sqlglot to a strict grammar

**Problem.** sqlglot is built to accept whatever it can. Here a guess is worse than an error: a query that is
admitted with a meaning its author did not intend gives wrong answers for a season.

**First attempt.** Lists of allowed tokens, node types and node arguments. To test it, about 97,000 mangled
copies of one query were parsed, and each that was accepted was also run in DuckDB. None crashed and none gave
a different answer, but many were accepted that DuckDB refuses: `BETWEEN 5 1.5`, `IN (, , 2)`, `FROM rain * a`,
and a `WHERE` that ends in a comma. sqlglot had skipped or supplied tokens and left no trace in the tree.

**Choice.** Keep the lists, and also print the tree back and require the same sequence of tokens, apart from
the few that printing moves (`AS`, `NOT`, `+`, `.`). The first difference is the place of the error. That is one
rule in place of one for each slip.

In 43,000 more mangled queries, again none crashed or differed. Those still accepted against DuckDB's judgment
were harmless: a reserved word as an alias, a stray `AS` or `.`, a column name in single quotes after a dot.
