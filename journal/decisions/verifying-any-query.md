# Verifying any query, and queries that change

**The problem.** The verifier knew only inner joins of two sensor tables, each submitted once. It called
an honest run with a query added live "exact BROKEN". It must now judge any deterministic SELECT, and
stay quick enough for a swarm of thousands of runs.

**The truth.** Running a query's own text on each window is the definition, and needs no understanding of
the query. It costs 3 to 9 ms a window on 60 nodes, nearly all of it planning. At that rate the 8,400
windows of a 900-node run would take most of a minute before any join was done, and their rows would have to pass
through Python. So there are two ways:

| query | how | why it is right |
|---|---|---|
| summary | its own text, a window at a time | it is the definition |
| listing | all windows in one join, each row with the readings that it came from | a test holds it against the definition, on random queries of every shape |

An aggregate is recognised by asking DuckDB whether the query makes a row out of no rows. A list of
aggregates' names would have missed macros such as `geomean`.

Judging a fault-free 900-node run of 40 listings took 6.4 s before and takes 9 to 10 s now, on one core.

The base has its own way to the same answers. On 810 random queries, each answered first without a seventh of
the sensors and then with them, the two agreed on every row. `tests/verify/test_results.py` keeps 40 of this kind.

**Could the base have known?** For a pair, word from either node can be enough. For a ranking or a
`NOT EXISTS` there is no such rule, short of redoing the engine's reasoning. So the query is run again on a
world that the base cannot tell from the real one: without the readings that it cannot have heard of, and
with an extreme reading at each silent source. Four such worlds for every report came to about 50 ms a report.
One for each, taken in turn, comes to about 20 ms. A proof that is unsound is so in many windows, and is still
caught. One that lapses in a single window, by luck with the right rows, may not be.

**Which windows are owed.** The base could simply have written down each query's first and last window, but
then a base that stopped early would vouch for itself. It gives only texts and times, and the verifier applies
the rules. Even those are believed only where an operator could have reached the base. `tests/outside` checks
the times themselves, against what its clients sent.

**One oracle.** `tests/outside` had a second one, which knew less SQL. It now uses this one. What stays
independent there is the evidence: the clients' own record, and not the run folder.
