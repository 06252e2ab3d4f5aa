# A corrected column has a type of its own

**Problem.** [Corrected values were rounded and clipped](../bugs/answers/correction-is-squeezed-into-the-raw-column.md). The mesh adds up raw integers, and the base must add a marked station's corrected readings to those sums.

Only the last option was built. The others were turned down on paper, and have no figures.

| option | verdict |
|---|---|
| refuse a correction that the column cannot hold | the manual's own example would be refused |
| carry each rounding error to the next reading | totals are right, and no single reading or filter is |
| make every column wide, always | changes the type of every result, for users with no marks |
| run the mesh's terms on fractions | wrong. Its comparisons are rounded for whole numbers: `mm = 0.216` is compiled to FALSE |
| have the mesh work in the finer unit | every station's sums grow on the air, and a mark changes every node's code |
| **plan the text twice: as the mesh runs it, and as if the sensors measured the corrected values** | chosen |

The second plan never leaves the base. The two make their terms in the same order, so each term records its unit and the lookup rows that it is for (`Share`), and the mesh's partials are multiplied up.
If the two lists differ, as when two thresholds of one station fall together only in raw units, the query takes readings instead. A window that outlasts the logs cannot, so that mark is refused.

The scale is the least that is exact. DuckDB multiplies decimals of up to 18 digits within 18 digits, and fails on overflow. With eight places, the square of a level of 41 m would fail.
So a corrected column gets at least 19 digits, which DuckDB holds in 128 bits. At first only those of over 9 digits did, and [a cubic rating overflowed](../bugs/answers/calibration-overflows-a-rating.md).

A pair listing's rows are not stored, and are made again from readings and marks. New arithmetic would have changed rows that were published, or made the store seem damaged. So an old mark says that it is rounded, until it is stored again.

`verify` works the types and values out in decimals, from the manual's rule. Its imagined extreme readings stay within the raw range, which is all that a sensor can give.

**Checks.** 400 totals and flags were drawn over nullable and wide columns, lookup tables with several rows for a station, and two marked nodes. In all 251 that the mesh adds up, the answer from partials was that from readings.
Among the first 120, those that only the marks sent to the base had a square in them, which no longer fitted 64 bits. `swarm --desk` held on the 16 seeds from 7,700,001.
