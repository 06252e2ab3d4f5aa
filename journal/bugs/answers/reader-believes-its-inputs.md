# A query over reports believed its inputs

**Found by.** Independent checks. `derived-day` and `derived-holes` had been noted in the journal, and listed nowhere.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `uneven-input-gives-a-wrong-total`, `derived-day` | Totals of 10 minutes, added over 15, gave 10 and 20 minutes' rain by turns. A UTC day over local days held two or none at a change of the clocks. All were complete | A reader takes the windows that end in its own, and nothing checked that they fill it | Such a text is refused, unless it only picks one window and always has one. One that is running already goes on, and names all its sources in each window that is not filled |
| `marked-jug-test-raises-a-derived-alarm` | A marked jug of 27 mm and 6 mm of rain raised a rule of 30 mm | The report named the node and gave a gap, but its raw rows were still read | Rows are corrected where that is exact, and otherwise left out, with all the sources behind them named |
| `derived-holes` | A new column in an input made holes for up to 30 days | A report had to have every present column, in its present type | It needs only those that the reader reads. Exact numbers are cast, if no value changes |
| a move | To move a missing node named every source as a hole, though no position was read | An old report's doubt was traced only if all of that node's columns were unchanged | Only the columns that the input reads count |
| a later sensor table | `fleet add-table` with the name of an input stopped the base at every start | A version's deployment keeps later sensor tables, so the old reader was planned over the new table | A table that came after a reader takes no input's place, so such a store opens. The API now refuses the name |
| the same, with like columns | The reader read the new, empty table, and its complete windows had no rows | likewise | likewise |
| a later lookup table | After a file with an input's name was loaded, a reader that was paused and resumed gave the file's numbers | A resumption is a new submission, for which a table goes first | The load is refused. If such a table is there already, so is the resumption |

**Test.** `tests/stories/test_derived_inputs.py`.

**Cost.** Readers that do not line up are refused. After a mark on the past, an input's earlier versions are planned again on the loop, once each, and its rows are cached once for each set of marks.
On 70 gauges, the first 30-day total after a gain on all of one gauge's past took 3.6 s of processor time, in short turns, against 2.2 s for a first window with no mark. The next took 0.3 s. That is one run, on a busy machine.
`verify` no longer takes a report from before a mark for the truth. It answers that window from the readings, and holds the reader's firm rows to that. It does not check those rows if the fleet or a table has changed too, or if the input is itself over reports.

## What a mark does to published rows

| option | verdict |
|---|---|
| keep them, and name the node | the bug |
| leave them all out | honest, but the manual's own gain, dated back a month, would empty that gauge's 24-hour total, and hide a flood for a day |
| fetch the readings again, and answer each window anew | right in every case that the logs still hold, and not built. It asks the mesh for up to a month of readings, at a price that no admission has seen, and still needs the next row for what the logs have lost |
| **correct a plain sum, least, greatest or mean of one node, and leave any other row out** | chosen. The desk's inputs are of that form, so a calibration of the past gives exact and complete totals at once |

**What is left.** A bad span that is undone stays a stated gap in the totals over its reports (`undone-span-stays-a-gap`). The third option would fill it. So would the readings that the marked station sent meanwhile, but that means loading each window's evidence on the loop, again after every restart, which could make a 30-day total late. Neither was built.

**A test that changed.** `test_verify_accepts_the_holes_that_an_inputs_new_columns_leave` expected the holes of `derived-holes`. Its reader now reads the changed columns, and it asserts the same.
