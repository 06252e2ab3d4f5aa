# A process of its own for DuckDB

**Problem.** Operators' SQL now runs at the base, and one query had already been able to kill the base at every restart.
DuckDB has settings that shut off files and limit memory and time, so we first tried those, inside the base's process.

| with limits of 200 MB and 2 s | took | peak memory |
|---|---|---|
| a join with too many pairs | stopped at 2.0 s | 123 MB |
| `length(repeat('x', 1000000000))` | 11.4 s | 2.0 GB |
| `length(range(50000000))` | 12.3 s | 3.6 GB |

Its limits do not reach inside an expression. A list of allowed functions would not mend that, since `x || x` in
thirty nested subqueries does the same, and it would turn away honest queries.

**Chosen.** A child process, with the kernel's limits on memory and on processor time. Processor time, because a base
that is frozen or busy must not blame a query. The child keeps nothing between requests, so it can be killed and replaced
at will. It costs 0.5 s to start and about 110 MB, and a small query takes 14 ms instead of 5. DuckDB starts 128 threads
for I/O unless told not to, whose stacks alone used up the limit.

**Refusals rest on DuckDB's own parse tree**, not sqlglot's, so the check and the engine cannot read one text in two ways.
Kinds of statement and table are allowed by name. Functions are refused by name, and a test holds that list against
DuckDB's catalog of unstable functions. The catalog could not be used directly: it calls `+` unstable, for time zones.

**Order.** `LIMIT` without a full `ORDER BY` is refused, rather than made repeatable by sorting the input. Repeatable is
not enough: the answer would change with what was pushed down, and no independent check could say what it should be.

**Found by fuzzing.** A column of DuckDB's NULL type inside a list could not be read back from the child. Any type that
Parquet or JSON might not hold now comes as text.
