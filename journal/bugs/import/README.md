# Bugs: reading users' files

| entry | what went wrong | what the fix cost |
|---|---|---|
| [codes-equal-other-numbers](codes-equal-other-numbers.md) | Station 1.6 got the limit of station 2, in complete windows | A table of such codes needs the name of the stations' column, or a row with a word, and otherwise the join is refused. |
| [codes-merge-into-one-number](codes-merge-into-one-number.md) | The codes 1.1 and 1.10 became one value, with no remark | A column of true numbers that has both 2.5 and 2.50 must be written evenly. |
| [earlier-run-with-codes](earlier-run-with-codes.md) | A run with a table of codes could not be resumed by the next version | The old guess stays in the code, for those runs alone. |
| [feature-id-is-dropped](feature-id-is-dropped.md) | A GeoJSON feature's id was dropped in silence | Such a table has one more column. |
| [import-misreads-times](import-misreads-times.md) | The import moved readings to other times in silence | Dates by the week's number, and other separators than `T` or a space, are no longer read. |
| [nameless-column-dropped](nameless-column-dropped.md) | The values in a CSV column with no name were left out in silence | A file that pandas wrote with its index is refused, with advice. |
| [parquet-doubles-rounded](parquet-doubles-rounded.md) | Readings that came as doubles in a Parquet file were rounded in silence | A file with the noise of arithmetic in it, such as 0.30000000000000004, is refused until its owner has rounded it. |
| [polygons-in-degrees](polygons-in-degrees.md) | Polygons in degrees held no station, and parts that overlapped left one out | On a mesh with an origin, a table in metres that lies within 360 by 90 m of the base must now name its units. |
| [tiny-hardware-traceback](tiny-hardware-traceback.md) | Settings that no node can run with ended the run with a traceback | A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. |
| [unclosed-quote-drops-lookup-rows](unclosed-quote-drops-lookup-rows.md) | A stray quote in a CSV file swallowed the rows after it | A note of several lines is refused if it opens with a line break, or a line has the commas to reach its column, or its row has more cells than the header. |
