# Bugs: reading users' files

| entry | what went wrong | what the fix cost |
|---|---|---|
| [codes-equal-other-numbers](codes-equal-other-numbers.md) | Station 1.6 got the limit of station 2, in complete windows | A table of such codes needs the name of the stations' column, or a row with a word, and otherwise the join is refused. |
| [codes-merge-into-one-number](codes-merge-into-one-number.md) | The codes 1.1 and 1.10 became one value, with no remark | A column of true numbers that has both 2.5 and 2.50 must be written evenly. |
| [earlier-run-with-codes](earlier-run-with-codes.md) | A run with a table of codes could not be resumed by the next version | The old guess stays in the code, for those runs alone. |
| [feature-id-is-dropped](feature-id-is-dropped.md) | A GeoJSON feature's id was dropped in silence | Such a table has one more column. |
| [files-that-scripts-write](files-that-scripts-write.md) | A key column, daily totals and dotted years were misread, and five kinds of ordinary file were refused | Two kinds of file now need an option. |
| [import-misreads-times](import-misreads-times.md) | The import moved readings to other times in silence | Dates by the week's number, and other separators than `T` or a space, are no longer read. |
| [min-column-is-read-as-a-measurement](min-column-is-read-as-a-measurement.md) | `Min` after `Hour` became a measured column, and the readings took wrong times | Nothing |
| [nameless-column-dropped](nameless-column-dropped.md) | The values in a CSV column with no name were left out in silence | A file that pandas wrote with its index is refused, with advice. |
| [order-of-dates-is-ignored](order-of-dates-is-ignored.md) | `--dates ymd` was ignored for a month in letters | None. |
| [parquet-doubles-rounded](parquet-doubles-rounded.md) | Readings that came as doubles in a Parquet file were rounded in silence | A file with the noise of arithmetic in it, such as 0.30000000000000004, is refused until its owner has rounded it. |
| [polygons-in-degrees](polygons-in-degrees.md) | Polygons in degrees held no station, and parts that overlapped left one out | On a mesh with an origin, a table in metres that lies within 360 by 90 m of the base must now name its units. |
| [regions-time-passes-for-utc](regions-time-passes-for-utc.md) | "Eastern Time" in a title passed for UTC | Some harmless titles need `--zone UTC`. |
| [second-head-is-left-out](second-head-is-left-out.md) | A second header was left out as a bad line | Such a file must be split. |
| [tiny-hardware-traceback](tiny-hardware-traceback.md) | Settings that no node can run with ended the run with a traceback | A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. |
| [unclosed-quote-drops-lookup-rows](unclosed-quote-drops-lookup-rows.md) | A stray quote in a CSV file swallowed the rows after it | A note of several lines is refused if it opens with a line break, or a line has the commas to reach its column, or its row has more cells than the header. |
| [bracketed-time-header-is-refused](bracketed-time-header-is-refused.md) | A time's header with a remark in brackets was not found | None. |
| [code-7777-is-kept-as-rain](code-7777-is-kept-as-rain.md) | 7777 was kept as rain | A true peak of 111.1 that stands apart needs `--measured`. |
| [dwd-historical-minutes-are-refused](dwd-historical-minutes-are-refused.md) | DWD's historical minutes were refused for the wrong cause | Files with such spans need one option. |
| [empty-utc-offset-overrules-zone](empty-utc-offset-overrules-zone.md) | An empty column `UTC Offset` overruled `--zone` | None. |
| [hhmm-without-zeros-is-read-as-hours](hhmm-without-zeros-is-read-as-hours.md) | 00:15 without its zeros was read as 15:00 | Such a file must be edited. |
| [hour-and-minute-columns-are-stamped-midnight](hour-and-minute-columns-are-stamped-midnight.md) | Readings with columns for the hour and minute were stamped midnight | None for files with whole times. |
| [offset-column-becomes-a-measurement](offset-column-becomes-a-measurement.md) | A column of offsets became a measurement | Such a file needs `--zone`, as does one with a measurement that is called just `Offset`. |
| [percent-and-fraction-become-one-column](percent-and-fraction-become-one-column.md) | Per cent and a fraction became one column | Headers that do mean the same must be written alike. |
| [position-with-the-wrong-sign](position-with-the-wrong-sign.md) | A station with the wrong sign was imported hundreds of kilometres away | Within 25 km of the equator or the prime meridian, a wrong sign still passes. |
| [title-offset-passes-for-utc](title-offset-passes-for-utc.md) | A title that gave an offset from UTC passed for UTC | A title with UTC and an unrelated signed number needs `--zone UTC`. |
| [zentra-export-refused](zentra-export-refused.md) | A ZENTRA file with no `#` before its count was refused | None. |
| [bracketed-column-takes-over-the-time](bracketed-column-takes-over-the-time.md) | A second column with a remark was taken for the time | None. |
| [layout-in-a-header-is-ignored](layout-in-a-header-is-ignored.md) | A layout in a date's header was passed over | None. |
| [qualifier-columns-still-pass](qualifier-columns-still-pass.md) | Other names for an hour or an offset still passed for measurements | None. |
| [remark-hides-the-headers-zone](remark-hides-the-headers-zone.md) | A remark hid the zone in a header | None. |
| [part-of-a-zone-passes-for-the-whole](part-of-a-zone-passes-for-the-whole.md) | The first piece of a zone passed for the whole | An offset with an unknown remark needs `--zone`, and `+530` needs its colon. |
| [daily-span-passes-for-a-zone](daily-span-passes-for-a-zone.md) | The rain day `09:00-09:00` was read as a time at UTC-9 | Daily lines such as `2026-07-01 00:00-05:00` need `--zone`. |
| [plain-utc-title-is-refused](plain-utc-title-is-refused.md) | Titles that plainly said UTC were refused | None. |
| [flag-drops-other-columns](flag-drops-other-columns.md) | One column's flag dropped the others' values | To drop whole lines by a column such as `logger_status`, it must be renamed. |
| [numeric-flag-is-not-dropped](numeric-flag-is-not-dropped.md) | `--drop-flag 4` did nothing | Each other number then needs `--keep-flag`. |
| [linked-folder-is-skipped](linked-folder-is-skipped.md) | A linked folder of readings was left out in silence | None. |
| [layout-and-dates-disagree](layout-and-dates-disagree.md) | A header's layout was ignored where it was right, and obeyed where it was outdated | Ambiguous dates that lack their header's layout need `--dates`. |
| [sum-doubles-a-seam](sum-doubles-a-seam.md) | `--sum` doubled the line that two downloads in one file share | Tips of one time that a page's header parts stop the import, until that header is removed. |
| [title-with-a-number-is-skipped](title-with-a-number-is-skipped.md) | A second title with a number in it was left out, so one logger's rain went to another | In a file with no column of stations, titles that differ only in a number stop the import. |
| [half-of-the-day-is-skipped](half-of-the-day-is-skipped.md) | A column of AM and PM was skipped, on the import's own advice | Such a file must be rewritten with its time in one column. |
