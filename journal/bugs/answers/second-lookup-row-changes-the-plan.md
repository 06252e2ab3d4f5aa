# A station that alone had two rows in a lookup table changed the others' plan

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

## A retirement no longer changes the plan

A leaver was still excluded if it alone had over four rows, or two where a lookup's column is a radius, or where a listing shows which row matched. Eight of ten such stories failed, and all now hold.
With it the base joined readings, and without it the mesh added up. Three changes:

- A text is summarised only if it could be with its retired sources too (`base/catalog/summaries.py`). So the others go on sending what they sent. Nothing is fetched, unlike the way that was not built above.
- A block of matches may test less with the leaver than without. That is allowed unless the text reads `nodes`, through which a leaver can change what the others must send.
- A source's word that its readings failed now passes to a text that only adds conditions. Without that, a dead gauge's dry spell became a gap when its own threshold came into the code.

**Test.** The last four of `tests/stories/test_inheritance.py`.

**Cost.** Once a source has been retired, a summary over a lookup table is planned twice. It stays at the base until that source's extra rows are taken out of the table.

**Tried and failed.** To decide it for each renewal, by the leavers of its first window. The stories passed, but plans are kept by text and version, so each start would have planned those texts again, on the loop.

## Nor does a load cost a dead source its word

A load could still change the plan while a source was dead, whose word was then of no use:

- a station got its fifth row;
- it got its second, and a lookup's column chose its partners, or a listing showed which row's threshold was passed;
- it got its second, and a rolling join's total had a threshold from that table. The dead source's slices held sums, and the new ones had to hold each value.

The first two are mended by a bridge, and the last by reading a slice as its source made it: see [the decision](../../decisions/bridges.md).

**Test.** `test_a_dead_gauges_word_outlasts_any_rows_of_another`, and the two after it. `tests/base/evidence/test_bridges.py`.

**Tried, and not taken** (`492329c8`). To allow 64 rows. The first story then passes. But each row is one more column in every node's plan. With 300 gauges that each have so many rows:

| rows | plan, in bytes | with the limit of four |
|---|---|---|
| 5 | 2,414 | 353 |
| 12 | 4,916 | 353 |
| 24 | 9,004 | 353 |

The flash has room for 32,754 bytes. So at 900 gauges one such query would take most of it, where today it takes a hundredth. And any limit leaves the same bug one row further on.
