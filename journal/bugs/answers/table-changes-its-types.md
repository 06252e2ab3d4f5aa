# One word in a key failed every window

**Problem.** Each load of a lookup table typed its columns afresh. A row with the key `4b` turned an integer
column into text, the load was confirmed, and from then on every window of the alarm that joined on it failed:
DuckDB casts text to compare it with a number, and only when a row comes. Admission had even seen that cast
fail, while working out each station's threshold, and took it for "cannot be pushed down". A scenario's own
files rounded a fourth decimal and merged `1.1` with `1.10`, with a warning that nobody reads.

**Chosen.** Two guards, each enough for that story by itself.

1. *A table keeps its types.* They are stored with each version (migration 6), so a column that loses its
   values still binds. A cell that does not fit is refused by its line. `--type` changes a type.
2. *A cast that would fail refuses the query,* and so a table that would make it fail. The failure seen over
   the stations is no longer swallowed. A plan that casts text is also run on made-up windows, of one reading
   for each station: the extremes, zero, and the values at and next to the query's first four numbers.

| way to find the cast | result |
|---|---|
| the failure over the stations alone | misses a lookup behind `WITH` or a join that also tests a reading, where no rule works out constants |
| made-up windows alone | found 5 of the 6 test queries. It missed `rain > t AND soil < t`, which no single value passes |
| both | 6 of 6 |
| test each value of each text column that the plan casts (not built) | would refuse queries that work, as when the word is in the base's row of `nodes.csv`, or a filter comes first |

**Wrong guesses.** I looked for the failed cast in what `run` raises. A query over static tables fails already
in `prepare`, which runs it over no readings, so it arrives as the cause of a `QueryError`.

**Widening is a change too.** `4.5` among integers is refused, though no value would be lost: `//` and the
types of result files would change under the reader. `4.0` is accepted, since pandas writes that.

**Files as people save them.** Of 71 variants of one table, those with semicolons or tabs used to be read as one
column, and `6,5`, `1.25E+03`, `−3` or `(3)` turned a column of thresholds into text in silence. Now the
delimiter is the one that the header has most of, a decimal comma is read among semicolons, and the rest are
refused by their line. A column with a real word in it, such as `n/a` or `6 mm`, is still text at its first
load: the answer shows the types, and `>` against it is refused.

**Left open.** A cast that only a reading outside the made-up windows reaches, in a part of the query that no
rule reads, still fails in its windows, which say so.
