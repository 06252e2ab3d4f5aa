# A dead source's word outlasts any rows of a lookup table

**Problem.** A station's rows in a lookup table are code in every node's plan, so a node takes at most four. One station's fifth row turned a total into a block of matches, and a dead gauge's panes
were then of no use: no SQL takes one source as sums and the others as readings. [The bug](../bugs/answers/second-lookup-row-changes-the-plan.md) has the three ways in which it showed.

**A wrong guess** was that filing evidence by its meaning (source, own filter, term, span) would end it. It would not. After such a load the text has *no* terms, so there is nothing to look the panes up by.
What was lacking was a way to answer, and not a way to find.

| option | verdict |
|---|---|
| allow 64 rows in the mesh (`492329c8`) | 9 KB of each node's plan for 24 rows, and no help with a radius or a listing |
| the windows under way keep the old table | a weaker promise: a new threshold would wait a day for a day's total |
| make up readings that have the dead source's panes, and give them to DuckDB | easy for a sum, a least and a greatest. For a sum of squares it is an integer program. And nothing shows that the new text means the same to that source, since its block knows none of the lookup's columns |
| rewrite the SQL over a union of readings and panes | a second rewriting, with its own types and rounding. It cannot serve a dead probe whose partner has the new rows |
| **a bridge:** plan the text again, by rules whose code no node has to hold | chosen |

**A bridge** (`base/evidence/bridges.py`) is one more text of the query, which the mesh does not run. It inherits as any other does: panes and slices from the text before, and from its own text the word that
a source's readings failed. A window that was under way is proved and answered by it, if it has any pane or slice of that window. So no new kind of proof was needed, and the meaning of the two texts is compared as always.
Its rules differ in three ways: up to 256 rows, a radius for each row, and flags for each row.

**Slices are now filed as their sources made them.** They used to be made over into the heir's form, and stored so. Now they keep their own form, and are read for a block when a window needs them (`base/evidence/slices.py`).
So a count and a sum can stand for a bag of values, where the source's own thresholds show that only those matter.

That also mended a wrong answer that nobody had met. A slice that had only a greatest was stored with that as its least too, where the least could not matter. If a second load then made the gauge's factor negative,
the false least was used. `test_an_end_that_stood_in_for_the_other_is_not_taken_for_true_by_the_next_text` holds it.

**Not done: to file panes by meaning too.** They are still converted when they are inherited. A conversion is exact, so nothing false is stored. To look them up instead, every block's normal form would have to be stored for each source,
and old stores would still need their texts planned. It would mend nothing that is known, and save no time.

**Cost.** A bridge is planned on the loop, once for each load that needs one. That took 0.2 s with 64 rows and 1.2 s with 256, or 0.9 s and 4.9 s if the answer shows the rows, on four stations.
Asking DuckDB once for all rows, and not once for each, had cut the last from 10.5 s. A join's bridge is proved from the logs, so live sources send all their readings of those windows, and not only those that pass.

**Limits.** Over 256 rows of one station, or a product of over 256 for a pair, there is no bridge, and the dead source is `excluded`. The manual says so.
If both sides of a join have several rows and thresholds of their own, a dead source's slices may be judged too coarse, though they would do. That was reasoned, and not tried.
