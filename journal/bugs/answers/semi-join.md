# A `SEMI JOIN` by distance turned NULLs into numbers

**What happened.** With `SEMI JOIN soil s ON ST_DWithin(...)`, an empty cell of the left table could come out as a number such as -9223372036854775.808, or pass a filter, in a window that was marked complete.

**How it was found.** Rehearsal answers many windows in one plan, and was held against the base's answers on 1,500 random queries. Two differed. The first guess was that the new plan was wrong. A third DuckDB, with other macros, agreed with the new plan.
The older test of random queries had never met it, since it uses those other macros on both sides, and never the sandbox.

**Cause.** DuckDB 2.0.1's range join (IEJoin) loses the left side's NULLs when it is a semi join with two inequalities and a further condition. Our `ST_DWithin` has just that form, so that joins by distance are fast. Of nine kinds of join on five conditions and two sizes, nothing else went wrong.
Among 12,000 random queries, only those with the word `SEMI` got that operator. `EXISTS` and `IN` never did.

| option | |
|---|---|
| drop the inequalities from the macro | slows every join by distance, and users can write them |
| `merge_join_threshold` | does not keep a semi join off that operator |
| refuse `SEMI JOIN` | breaks queries that are right |
| **no range joins for a text that has the word** | chosen. Such a query tries every pair, unless it has an equality |

`tests/query/sandbox/test_range_joins.py` fails without it. Remove the setting once that passes on a later DuckDB.

**Also seen:** about one random query in a thousand makes DuckDB fail internally. Each has a `RIGHT` or `FULL JOIN` with a subquery in its condition, and no optimizer's switch helps. That [has been fixed since](subquery-in-an-outer-join.md), and was worse than it looked. The reason had spoken only of an invalidated database, since the clean-up's error hid the first. It now gives the first.

`meshjoin verify` has a DuckDB of its own, which lost the same NULLs, and now has the same setting.
