# Imports and ties, tried on fresh inputs

An independent check of [import descriptions](../decisions/import-descriptions.md) and [the rule on ties](../decisions/ties.md), at `033cd6cc`, beside the release `cdc81c10`.
A model wrote the files and queries, after reading the code. The layouts of TOA5, HOBO, DWD and Davis files were compared with public samples. No file came from a logger.

## Imports

Each file was generated from known readings. Each that went through was imported again from its own description, with the same result.
There were 223 imports, and 18 more to test the fixes. They aim at weak places, so the counts are no rate of failure.

| of the first 223 | `cdc81c10` | `033cd6cc` | now, of 241 |
|---|---|---|---|
| read rightly | 96 | 106 | 137 |
| stopped where a question is fair | 31 | 50 | 75 |
| stopped, though a person could have read it | 34 | 39 | 20 |
| misread, or accepted where it should have stopped | 42 | 26 | 9 |
| a closing time counted in the next window | 20 | 2 | 0 |

| found | now |
|---|---|
| **New, silent:** `Station: Mill Lane` and `Nearest gauge: Mill` gave a file to Mill | a title gives a station only if it states it whole. Loose mentions still count against the file's name |
| **New:** any line over half an hour late stopped the import, as did Lord Howe's repeated half hour, and times with offsets that were sorted as text or repeated in the night when clocks go back | a step back stops it only if a misreading would explain it. The rule that proposed `any` for slight steps has gone |
| **New:** `end_time` and `PeriodEnd` were not taken to end their spans | they are |
| silent: a skipped column with the file's own station and an unlisted one | it asks |
| silent: `PM` over 0 and 1, or `is_pm` over TRUE and FALSE | it asks |
| silent: `--sum` on a counter | refused, if the column rises over ten times for each fall |
| a line of units was a bad line | it is part of the header, and may give the zone or the layout of dates. A column has one unit |

**Telling a late line from a misread one** took three tries. First: late if no shift by half days puts it between its neighbours. Daily totals at the end of a file then passed for late lines.
Second: late if the leading times go on at their own pace. Alternate lines with the wrong date then set that pace themselves.
Kept: the line leaves no gap where it stands, and fills one, at the shortest step of all the lines. Of 5,118 drawn series with misdated lines, 4,381 stopped before.
With a tolerance of twice that step 10 of those passed, all of 4 or 8 lines; with 1.1 times, none. It takes 0.1 s for 3 million lines.

**Left.** The nine silent ones are among [what a file cannot show](../../docs/importing.md#what-a-file-cannot-show), which the manual now states. The release misread them too.
The release read 21 that now stop. Most need `--order any`, `--merge-series` or `--station-from name`: tables sorted as text, a late last line, a skipped column of rain and snow, a title with a catchment that is named like a station.
A remark in capitals among the lines, such as `ERROR`, may be a station's name, and must be deleted. As in the release, `--skip-column` and `--encoding` apply to the file of stations too.

The release's page still holds: its commands and its Python were run, and its 24 options of the import exist. The importer grew by some 60 lines. Nothing else was found that could go without letting a misreading through.

## Ties

210 fresh queries, of which DuckDB ran about 190, and the 214 of the deleted tests that fit the test's basin. Each was held against the release and against its text as written, on values that all differ.
Each was then run on tied values: shuffled, with needless readings, from only what the mesh sends, and in the verifier. No answer differed from the release's, or from DuckDB's where nothing tied.

| found | now |
|---|---|
| `rank(ORDER BY ...) OVER (... ROWS ...)` varied with the order of the tables | its frame's order is total, in the verifier too |
| `ASOF` beside a condition such as `r.mm > 8` was refused: that was taken for its inequality. The release answered it | answered. The verifier had the same fault, and was also misled by a comparison under `OR` |
| `mode() WITHIN GROUP` over one sensor table was refused. The release answered it | answered, in the verifier too |
| a frame of `ROWS` with no order, over a sorted subquery, ignored that order in silence | refused like `row_number`, as the release did |
| `ASOF ... USING` with a join on its right was refused with no useful advice | it says to write `ON` |

**Left.** `ASOF` takes any of the tied if the query has a `COLLATE` anywhere, as the manual says. A `LIMIT` over a sorted subquery is refused even where no order could matter, as under `max` or `EXISTS`.
If its rewriting does not bind, the verifier runs the text as written, so it may blame a right answer.

## The tests that the two changes deleted or changed

| | as strict? |
|---|---|
| imports: eight changed, none deleted | Yes. Times are now checked to the millisecond, and two refusals became right readings |
| three files on which orders are admitted | No: their queries had been run once, and dropped. 214 are back, in `orders.sql`, and must be admitted and have one answer. Six that need tables of their own are like those on `crews` |
| the exact answers under a join | No: they had lost their 2,000 needless readings. Those are back, with shuffled tables |
| the verifier's | It rejects more, but no test still offered it a row outside the tie, or NULL. One does again |
| refusals in `test_session`, provisional rows, a table that brings a tie, an earlier version's text | Yes, for the promises as they now stand |

This check changed one test: a zone in a line of units is now read, where it stopped the import. The test asserts the right time, and keeps the refusal for a line that is not one of units.
