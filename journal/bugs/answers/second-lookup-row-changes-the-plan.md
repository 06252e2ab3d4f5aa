# A station that alone had two rows in a lookup table changed the others' plan (narrowed)

**How it showed.** `sum(mm * factor)` over a table that lists one gauge twice. When that gauge was retired it was `excluded` from the windows under way. To load the second row cost a dead gauge its panes.

**Found by.** An independent check.

**Cause.** A lookup table's column was a constant of each station only if every station had one row. Otherwise the base joined readings, and its SQL cannot take some sources as sums.

**Fix.** Conditions and terms are made for each of a station's rows in turn, up to four. A station that lacks a row repeats its first. So the code means to it what it meant before, and evidence passes as it does after [any other change](empty-cell-changes-the-plan.md).

- A reading passes if it does so for any row.
- If the answer shows a lookup's columns, each row has its own terms, and the rewritten SQL picks them by the row's rank. Otherwise a sum's rows are added up on the node.
- A term must count only the readings that pass for its own row. A node's code cannot use a comparison as a number, so that is spelt with `abs` (`query/pushdown/weights.py`). A new instruction would have changed the wire.

**Test.** `tests/stories/test_inheritance.py`: `test_a_leaver_counts_though_it_alone_has_two_rows_in_a_lookup_table` and `test_a_dead_gauges_word_outlasts_another_gauges_second_row`. `tests/query/pushdown/test_lookup_rows.py` holds drawn texts against DuckDB.

**Cost.** A text over a table with several rows for a station may have a new block, [once it is renewed](upgrade-voids-a-totals-panes.md). Its sources send terms for each row, where they sent every reading. No other text changes.

**Not built.** To prove the leaver's windows from every source's readings: that would fetch the whole window from the whole mesh, and cost each dead source its panes.

## What is left

By reading, the plan still changes with one station if:

- it has over four rows. Every station's code and panes grow with that number. `test_a_leaver_counts_though_it_alone_has_five_rows_in_a_lookup_table` is expected to fail;
- a lookup's column chooses its partners, as a radius does;
- the text has no total, and shows which row's threshold was passed, or lists distinct pairs;
- a rolling join's total has a threshold from that table, and the second row is loaded while a source is dead. Its slices hold sums, and the new ones must hold each value.
