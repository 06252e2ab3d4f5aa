# An independent check of the fixes to answers

It read the changes since `9ef89c69` to marks, queries over reports, the fleet of the past, exports, ties, the importer and the web server. The first two, ties and the importer were also tried on the real programs.

| tried | result |
|---|---|
| 15 queries and 5 queries over their reports, through a gain, a datum on a nullable column, and the undoing of both | complete reports agreed with DuckDB, outside the two minutes that an edit may take |
| 21 questions with an order inside a window call, or with a collation | all agreed with DuckDB, but for one in which DuckDB forgets the call's order. The base was right |
| a cubic rating under a calibration | [it overflowed in a flood](../bugs/answers/calibration-overflows-a-rating.md). Fixed |
| nine spellings of dates and numbers | [two gave wrong times in silence](../bugs/import/min-column-is-read-as-a-measurement.md). Fixed |

## The changed tests

The changed tests of marks, readers and the desk's rules pinned what was wrong or outdated, and are as strict as before. So are `verify/marks.py` and `verify/ties.py`.

`verify/derived.py` had been eased. Once an input's report was older than a mark, it checked no provisional row, and let any node be named. So it passed a base that counted a marked jug test, and one that left out a sound gauge.
It now finds both, where the input is a plain grouping of one table in tumbling windows: see `test_verify_finds_a_marked_row_that_counts_and_a_sound_one_that_is_left_out`.

It is still weaker than it was for such a window in two ways. With several inputs, or an incomplete one, or one of another shape, only firm rows are checked, and other nodes may be named. If the input is derived, or the fleet or a table changed too, no row is.

## Leads

- After a calibration is undone, an input's earlier `median` has more places than its column. Its reader then names every source as a `hole`, and not only the marked one.
- From reading: the oracle of the deployment drill, `tests/outside/deployment/oracle/truth.py`, still rounds corrections to one place. It should blame exact ones falsely. CI does not run it.
- Revisions, and the web server under TLS, were not tried.
