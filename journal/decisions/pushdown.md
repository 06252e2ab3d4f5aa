# Prove what can stay at home, and let DuckDB answer

**Problem.** Of 18 everyday questions, one could be written. The front end accepted only what it could
evaluate itself, an inner join of two tables, so each new construct needed an evaluator as well as a parser.
Nor could any query gain from joining in the mesh, since none had a result smaller than its inputs.

**Options.**

- *Grow the engine* until it runs all of SQL. That is a second SQL engine, which must agree with the first.
- *Take DuckDB's optimised plan*, and read the filters off it. That plan is no stable interface, and it
  depends on the statistics of the tables at hand. This was not tried.
- *Analyse the text, and assume nothing that is not proved.* A name whose meaning is in doubt resolves to
  nothing, a condition that cannot be lowered becomes TRUE, and a table that no rule covers sends everything.

**Choice.** The last. A gap in the analysis then costs energy and no rows. Three things keep it small.

1. A condition is lowered as "is true" or "is false", never with a NOT. That handles NULL exactly, and makes it
   safe to put TRUE for any part.
2. What depends on static columns alone is given to DuckDB once, and comes back as one more integer for each
   station. Nodes need no `LIKE`, no polygons and no lookup tables. Such a column is named by a digest of its
   values and travels inside its block, so it means the same in every query and every process.
3. For a summary, only the FROM clause and the aggregates are rewritten. The rest keeps its text, and DuckDB
   must then give the rewritten query the same column names and types, or the summary is not used.

**Measured.** All 15 queries of `hydrology` are planned: 3 as flags, 5 as totals and 7 as matches. Only one of
them, a rate of rise by `arg_max(level, ts)`, needs every reading. The listings of six other scenarios get
the very predicates that they had before. Planning takes about 30 ms for a listing on 900 nodes, and 80 ms for
totals.

About 2,500 random queries, each on three random windows, showed no difference from DuckDB. To learn what that
is worth, twelve faults were put into the rules, one at a time. The 180 random queries of the test suite caught
seven, and the worked examples ten. The two that escaped were an outer row of NULLs in a correlated subquery,
and a lookup that gives a station several thresholds. Each now has an example. So random queries alone are
too thin a net for outer joins and lookups.

**Not done.** Conditions are not moved into subqueries or across `WITH`. A summary needs the query to have one
block. Nothing that depends on `ts` is folded, since a source's partial result does not say when.
