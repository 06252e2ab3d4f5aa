# An independent check of the fixes to answers and input

Each fix was tried by someone who had not written it, with other inputs, through the commands and the API.
The truth was the query's SQL in a plain DuckDB over the saved readings, with none of the project's code.

## What held

| fix | tried | result |
|---|---|---|
| `gaps` | 131 drawn runs of 40 minutes, with 9 or 24 sensors. 19 summaries: totals, extremes, averages, joins, outer and anti joins, `lag`. Windows of 30 s to 30 min, tumbling and hopping. Crashes, pauses, wipes, rollbacks, sleeps and partitions, up to twelve to a node, and crashes of the base | 6,158 reports, 1,385 with gaps. Each was exactly the SQL without what it left out, and each firm row was true. `meshjoin verify` and the referee agreed |
| `no_reading` | the same runs, with sensors that die for 40 s or for good | none of 3,030 listed had saved a reading. In long windows of one table, each dead sensor of a sample was listed. In a join, some were not, as the documents say of a dormant source |
| `--resume` | one live run, stopped once by SIGINT and once by SIGKILL | 25 reports, all exact. The gaps shown were of 7 to 15 s, and nobody was excluded |
| a changed table; questions about the past | 82 such runs behind the API, with 546 loads that add, drop, repeat and blank keys. 11 ways to read a threshold. 52 of the runs also replace, pause and resume | 3,476 reports, each under the last table loaded two minutes before its end. 236 questions, 90 with gaps, all exact |
| Replace | stale, empty, weak and listed versions, on running and paused queries | nothing overwritten or restarted |
| a table's types | 30 loads: other case, order and separator, no rows, `01`, `1e1`, `n/a`, a declared change | read rightly, or refused |
| calendar time | an import from Asia/Kolkata on a machine in America/Denver; buckets, bounds and a table of events | right |
| `verify` on doctored runs | gaps moved, dropped, reversed, widened and unnamed; rows lost or made firm | caught each that was also false by the independent truth. It does not notice a dead sensor that `no_reading` omits |
| counters, the broker, `X-Forwarded-For`, proofs of tokens | a new, replaced and dropped query; a broker that refuses and then freezes; three forwarding headers; an old proof after a resumption | right. The frozen broker was given up after 20 s, though that is logged twice |

The limit on wrong tags was only read, with its test. Not tried: windows of hours, more than 24 sensors, and a lost store.

**A wrong guess.** 16 runs seemed to report windows out of order. A replacement with a shorter window reports before the old text's last windows have ended.
Each text's own windows are in order, which is the promise.

## What did not

**The importer,** in 82 small files. It judged each line alone, where only the rest of the file shows the mistake. `tests/scenario/test_import_misreadings.py` has each.

| input | was | is |
|---|---|---|
| two downloads that overlap, joined into one file, with `--sum` | the rain doubled | refused: tips of one time must follow one another |
| `Rain (mm)`, `Rain flag`, `Temp (C)` with `--drop-flag` | the good temperature went too | only the rain goes |
| an empty time beside a date | midnight | refused, unless no line has a time |
| the time `10.05.00`, or `1970-01-01 10:05`, beside a date | 10 May 2000, or 1970 | refused |
| two tips at 01:10 on the night that the clocks go back | put an hour apart | refused. That rule was meant for hourly loggers |
| -127, -7777, -327.68 or -9998 among rainfall | rain | asked about: up to three values of -90 or less, three times as far below zero as the rest |
| `EC (µS)` in one file and `EC (S)` in another, or two Cyrillic headers | one column | refused |
| a title with both "UTC" and "local time" | UTC | refused without `--zone` |
| `°` in the summary, under an ASCII locale | a traceback | escaped, in every command |

Tried and undone: to refuse a time with no zone among times that have one. The documents say that it is UTC, and so does the summary.
Left: a zone named only in other letters or another language is not seen, and a station's column of `+4412` loses its plus.
Both are now asked about. The zone is found by a list of words, which cannot be whole. To refuse every title over times with no zone would be, but then a title alone would end the documented default of UTC.

**Ties under a join.** Of 18 texts, three kinds with a real tie were still admitted: behind two layers of `WITH`, among the unmatched rows of an outer join, and in a lookup table with a
column that is merely called `node`. Since `d38cd08e` they are refused, and so are six further forms.

## Changed tests

| test | verdict |
|---|---|
| `test_no_bit_can_be_changed_and_no_byte_cut_off` | stricter, by two forgeries. It needs a new receiver for each, or a deaf one would pass for a careful one |
| `Insider.say` | as strict: the same frames, now with a tag that holds |
| `tell`, in `tests/node/test_program.py` | **was weaker:** no broadcast asked for an acknowledgement any more. Restored |
| the four that demanded a rebooted gauge be excluded, and `test_every_report_is_right_whatever_copies...` | as strict or more: the same faults, and now the exact gap and total |
| `test_a_source_sums_a_long_window_itself_between_its_holes`, whose crash moved from 3,605 s to 3,601 s | sound. At 3,605 s the gap rightly begins after the reading at 3,602 s, and the test expected 3,600 s |
| those of tables, with the fault test `test_after_a_rollback_each_window_has_the_table...` | as strict: one window earlier, by the new rule, and still pinned on both sides |
| those of rounding, merged codes, Replace and ties | as strict, or a warning has become a refusal |
| `test_a_file_with_no_usable_reading_says_why` | **was weaker:** it took any line and any cause. Restored |
| the importer's others | as strict. Three demand a refusal where they demanded a warning |
| `verify/` | no demand is gone, but for the old rule on tables. It adds short spans, named gaps and the table in force. One complaint for each report changes counts, and no verdict |
| `tests/outside` | stricter, with four new doctors. `count_a_reading_twice` spoils another report in the same way |

Afterwards: words in brackets in the time's header, such as `Time (МСК)`, now stop an import that has no `--zone`. A zone in a title that is not in English is still missed.

## The tests of tables and Replace, without their fixes

The tests that `9a29a1c2`, `b3ced8a6`, `b944dd4b` and `c931a24a` added were run on the source of each commit's parent. Of 92 cases, 90 fail there. The other two guard against refusing too much.
About half fail on a wrong result. The rest, and all those of `c931a24a`, fail because the old code lacks what they call, which shows less.
