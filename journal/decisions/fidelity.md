# What runs must mean what was written

**Problem.** The rules read sqlglot's tree, and parts of it are printed for DuckDB: the query over partial results, the
constants of each station, and the keys of a summary. sqlglot is made to translate. It printed
`jaro_winkler_similarity(a, b, 0.9)` as `JARO_WINKLER_SIMILARITY(UPPER(a), UPPER(b))`, and read
`a IN [1, NULL]` as `a IN (1, NULL)`. The only check was that the result had the same column types.

| option | |
|---|---|
| a list of what is known to go wrong | there was one, with one entry. The next mistake is never on it |
| write the rules over DuckDB's own tree | right by construction, but every rule is written again |
| **let DuckDB's parser check sqlglot's** | three more parses of each query, about 7 ms in all |

**Chosen.** sqlglot is told of only eight functions, and keeps any other call as a name and its arguments. Then the tree is
printed, once plainly and once with every operation in parentheses, and DuckDB must parse both as it parses the user's text.
If only the `FROM` and `WHERE` clauses agree, filters are pushed down, but nothing else is printed. If they do not, every
reading is sent. A short table of synonyms, such as `INT` and `INTEGER`, keeps everyday SQL out of those cases: the cookbook and
300 random queries are all read whole, and so are all but 9 of about a hundred samples of odd syntax.

**Names.** Python's lower case of the Kelvin sign is `k`, and DuckDB's is not. So a `WITH` could seem to hide `duckdb_tables`,
and not hide it. Names are now compared by `fold_case`, which knows only A to Z.
