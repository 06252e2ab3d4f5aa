# Reading field files as they were saved

**In part replaced** by [an import obeys a description](import-descriptions.md): how columns, titles and the order of lines are understood.

**The problem.** An independent check imported what hydrologists really have. None of seven loggers' and agencies' exports went in, nor did a
file with semicolons. What did go in was damaged: -99.9 was rain, a Suspect 77.4 mm was a good one, Chicago's times were UTC and lost an hour in autumn,
five tips came to 0.6 mm, and one line from an unset clock made a scenario of 26 years.

**The common cause** was a policy: "a line that cannot be used is set aside, and the rest goes on". The lost flag, the lost zone and the lost tips
were all listed in `unused.txt`, under an import that succeeded. Now the import stops, and each error names the option that settles it.
The old policy is `--skip-bad-lines`. Even that does not settle equal repeats, flags, codes or dates, where no line is bad.

## Each choice

| question | rejected | chosen |
|---|---|---|
| is -99.9 a code? | a longer list of markers: it deletes a true suction of -99.9 kPa, and misses 999.9 | a usual code counts only if it is three times any other value of its sign. One among its like, or an unusual one that stands apart, is asked about. 99.9% and 999.9 hPa pass |
| a Suspect value | to leave it out: the highest rain is the most often flagged. To keep the flag as a column: each query would have to remember it | ask, flag by flag. `A` and `P` were first trusted everywhere, but outside the USGS `P` may be "poor" |
| a repeated time | to drop equal lines as copies: tips are equal too. To do so only across files: a minute of tips can straddle two | ask. `--sum` refuses files that overlap |
| the hour that comes twice | to take the first pass, as `zoneinfo` does by default | the one step back in a station's lines. With no step, or several, ask |
| 01/02/2026 | the order that a format has by default: HOBO's program can be set to any | the order in which most of the file's days exist, or ask. A typing error can still tip that, so the summary states it |
| an unset clock | a list of dates such as 2000-01-01: a wrong month is the same fault | a silence at all stations of a year, or long ones that are most of the span |
| a zone in a title | to use it: SCAN's title has both the station's zone and that of the download | ask, unless the format says where the station's is |
| bytes that are not UTF-8 | to detect the encoding | one decoding, with replacement. A `°` in a header does no harm, and a damaged name or value is refused |

A format is a few patterns in `formats.py`. One search for the header serves all seven. Their layouts are from public descriptions and samples.
The fixtures are made up, and no file straight from a logger was tried.

## The reader

A season of 900 stations: 180 days at 15 minutes, with five gauges that log each minute. That is 16.8 million lines and 493 MB. Times are of one core, on a busy machine.
The count, the sum of the values and the sum of the times were checked against the source, for the one file and for the folder.

| | seconds | peak GB |
|---|---|---|
| the old importer, an object for each line, on a twentieth of the season | 25.3 | 1.1 |
| the new one on that twentieth | 1.9 | 0.4 |
| the season in one file, with all its text held until the end | 29.0 | 4.6 |
| the same, with cells turned into codes each million lines | 27.5 | 2.8 |
| the same, with up to 50 s of jitter, so that most times are distinct | 32.7 | 3.0 |
| 900 files with dates such as 17/04/2026 | 40.7 | 1.7 |
| four lines | 0.9, from 0.7 | 0.16 |
| the floor: DuckDB's `read_csv` alone, as text | 3.9 | |
| Python's `csv` alone | 6.5 | |

DuckDB's reader was the first plan. It gives no line number for a row that it accepts, and most refusals here are of such rows. It also cannot follow an RDB
file, in which each site has its own header. So `csv` splits the lines, DuckDB's `strptime` reads the times, and Python sees each distinct number once.
The import is seven times the floor. It is run once, and to simulate that season takes far longer, so it was left there.

A wrong guess: to try each order of dates on all of a file's times. A failing `try_strptime` is slow, and that took 38 of 98 s under the profiler.
The order is now settled on the distinct days.

## Checks

Some 210 variants of three samples, as spreadsheets and people save them, gave no misreading. A column of remarks is refused until it is skipped,
and so are a spreadsheet's serial dates. 7,865 random mutations of the fixtures, with random options, gave no traceback, and no refusal left a folder behind.

## Still refused

A running total that passes 3276.7 in steps of 0.2. It needs 32 bits, or an offset for each column, and both change what nodes send and compare. To turn it
into differences unasked would change what the column means.

## One site, several kinds

A logger often reads a gauge and probes together. The list of stations refused the site's second line, and a file went to one table.

| option | outcome |
|---|---|
| one kind with all the columns | worked already, and still does. But the site's rain is then not in the table `rain` |
| a node with several tables | changes the log, the plan and the wire. Not built |
| a node for each kind, with its columns guessed from the sites that have only that kind | fails where every site has both, and a stray column would move silently |
| **a node for each kind, and `--column KIND=COLUMN` where they share files** | chosen. The import stops until it is told |

135 variants of such a list and its readings found one fault in this. With `MILL` as the gauge and `Mill` as the probe, the lines passed for the probe's, and the rain was lost in silence.
A station whose kind has chosen columns must now have a reading.
