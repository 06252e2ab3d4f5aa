# Ties are broken, not disproved

## The problem

DuckDB gives a tie to the row that it meets first. That follows from its plan, so from the sizes of the tables, and so from which readings a strategy leaves at home.
Admission therefore tried to prove that no `LIMIT`, `DISTINCT ON`, ordered aggregate or window function could meet a tie: 1,432 lines that read stars, unions, conditions and lookup cells.
The verifier had 391 more, which searched for some way of breaking the ties that gave the stated answer. No such proof can be complete, and each fix bred the next bug.
Three were open: [a tie that was admitted](../bugs/answers/join-on-an-expression-hides-a-tie.md), [an order that was refused](../bugs/answers/settled-order-is-refused.md) and [a right answer that was blamed](../bugs/verify/verify-blames-a-used-ranking.md).

## The choice

Make every order total. An earlier trial of ten queries had found that sorted input alone left 8 varying, a pinned join order 1, and an appended tie-break none.
`query/sandbox/ties.py` edits DuckDB's own tree, and DuckDB prints it. Columns go by their numbers, and the binder counts them, in place, when it is asked for one too many. So no star, alias or correlation is analysed.
`verify/ties.py` is a second writing of the rule, which shares no code and finds columns by trying what binds. One author wrote both, so the tests also have answers that were worked out from the manual.

| what | tried | kept |
|---|---|---|
| an aggregate of one sensor table | its arguments, as under a join. Rejected on paper: `first(mm), last(mm)` would be the least and the greatest, and `arg_max(node, mm), arg_max(ts, mm)` could name a reading that never was | the reading, which is also what the last release did |
| `arg_max` | an `ORDER BY` inside it holds all the rows, and a third argument need not heed it | the order goes into its key |
| a window's row | `row(*COLUMNS(*))` is refused in `QUALIFY`, and beside another `COLUMNS`. A table's alias may be hidden by a column | `#1, #2, ...`, and only those that decide: two for a reading, and for a lookup table the shortest unique prefix, which spares its polygons |
| a frame of `RANGE` | a longer order would change what the frame holds | the call's own `ORDER BY` |
| `ASOF` | dropping all but the smallest of the tied right rows is wrong for `RIGHT` and `FULL`, and misses a condition on both sides. Comparing `row(...)`s failed beside such a condition, as not implemented | a sort key of the operand and then the row. `USING` has no condition to edit, so it drops rows, and is refused for `RIGHT` and `FULL` |
| a sum of doubles | not sorted, which would hold every pair | `steadiness.py` and `needed.py` stay, for that and for collations |
| `LIMIT` over a sorted subquery | the rule would give the smallest rows, where DuckDB and the writer mean the first | refused, as before, with advice |

Wrong guesses, which the tests caught: `create_sort_key` gives a number, not bytes, for short keys; it puts a day above 30 hours; and `#1` in `NEAREST` counts within the right table, but in `ON` within both.

## What it costs

Processor time in ms for one window, as written and rewritten, in turn, three times each on a busy machine: the least and the most. Small is 70 sensors; large is 6,300, with 2.2 million pairs. Values are drawn from 20, so ties abound.

| | small | rewritten | large | rewritten |
|---|---|---|---|---|
| `LIMIT` | 4-11 | 5-8 | 21-30 | 30-38 |
| `DISTINCT ON` | 7-12 | 5-8 | 61-63 | 69-74 |
| `arg_max` under a join | 6-9 | 8-9 | 68-74 | 161-180 |
| `first(... ORDER BY)` | 8-10 | 7-11 | 38-47 | 68-81 |
| `any_value` | 8-9 | 6-8 | 15-16 | 71-78 |
| `row_number` in `QUALIFY` | 6-10 | 5-11 | 46-72 | 161-215 |
| `row_number` of every pair | 6-8 | 6-8 | 229-247 | 953-993 |
| `arg_max` of one table | 3-6 | 4-7 | 10-11 | 12-22 |
| `lag` of one table | 6-8 | 5-8 | 17-21 | 20-22 |
| `ASOF` | 9-10 | 8-10 | 23-28 | 39-41 |

Preparing a query takes 10 to 30 ms in all. A window function over millions of pairs costs most: it sorts by five keys where it had one. The last release refused that text unless its writer added those keys.
Under `QUALIFY`, `row_number` with one key is given one combined key, which lets DuckDB skip the sort: 160 to 210 ms, against 920 to 970 with separate keys. Without `QUALIFY` that form was worse, at 1,550 ms, so it is not used there.

The code went from 1,823 lines to 696, against an aim of 450, which had not counted window functions, `ASOF` or `NEAREST`. `steadiness.py` went from 144 to 66.

## Evidence

`tests/query/sandbox/test_ties.py` asks that over 100 queries give one answer over shuffled tables, with hundreds of needless readings, from only what the mesh would send, and in the verifier.
The 213 whole queries of the deleted tests of admission passed the same check once.
Seven odd trials from seed 20,000,000 held, and one of them again with all 16 queries of `lab/tied.sql`. The referee and `meshjoin verify` both passed `hydrology` on a new seed.

## What is left

- Which of two equal values is shown under a collation, and the last digits of a sum of doubles, follow the plan. Strategies agree, but the verifier, which is now strict, may differ if a query picks by those. No case of that was seen.
- Admission prices a pair alike whether or not it is sorted. A window function over tens of millions of pairs may be admitted and then overrun, openly. That was so before, for an order that was settled.
- Two window functions could number wholly equal rows of a subquery in different orders, so pairing their numbers differently.
- DuckDB did not finish one `ASOF RIGHT JOIN`, as written and with no match, in the verifier, which has no time limit. It finished once rewritten.

## Lord Howe

Its clocks change by 30 minutes, and one hourly window lasts 90, though the manual said that hourly windows keep their length. They cannot also start on the hour and leave no moment out.
To keep the length would put them on the half hour for half the year, and move the windows of stored queries. So the manual was wrong, and now says what happens; tests hold both changes.
