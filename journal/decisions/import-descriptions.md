# An import obeys a description

[An independent check](../checks/2027-01-10-imports-and-ties.md) has since changed the rule for a time that steps back, and closed the cases of a line of units, a summed counter and most columns of 0 and 1.

**The problem.** Independent checks found thirteen kinds of ordinary file that were misread in silence, and five that were refused: PM read as AM, rain given to
another station, tips added to their own daily totals. Each part of the importer decided for itself what a column was, by its name, and each line was dated alone.
The user never saw those decisions together, and could not state them. Twice the import's own advice did the damage: `--skip-column` threw away half of the time.

**The design.** `Description` holds every decision about a file. `roles`, `titles` and `proposal` fill in what the user has not said; `times` and `lines` read only
the description. It is printed, saved as `import.toml`, and taken again by `--description`. `qualifiers.py`, which could only notice things and not use them, has gone.

## Each choice

| question | rejected | chosen |
|---|---|---|
| a time that steps back | to stop at every one: joined downloads, late telemetry and shuffled tables are ordinary. To mend twelve-hour clocks by adding 12 h: a late entry looks the same | stop, unless the step repeats earlier lines or begins an older download. `any` is proposed only for steps of half an hour at most, or if dates too are shuffled |
| which way the lines run | most steps: 11:20, 01:05 on each of two days then passes for newest first | the dates decide if no hour is past 12 |
| 00:00 after 23:45 of the same date | to move that line alone: the file's first line may be such a midnight too | a key of the description, proposed if it puts every midnight in step |
| a total stamped 02:00 | only to say so in the summary: the hour's report stays wrong. To move it to the span's start: the mesh would know of rain before it fell, and tips have no span | 1 ms early. It is done after lines are merged, for the whole node, or a table of samples would no longer merge with a table of totals |
| a column of A and P, or of clock times | to use it always: P may be "provisional", and the time may be that of the day's peak | use it if its header agrees; otherwise ask for `--role`. `--skip-column` does not settle it |
| two series | by names alone: plain files have none | a logger's table, an agency's measure or a skipped column such as `period`; or two downloads with different times in one span |
| a line that is no reading | to stop at all of them: "battery changed" could no longer be left out | totals and a repeated head pass. One that may name a station or a zone stops for good. The rest are bad lines |
| the station, when given again | to save "name" or "title", whichever gave it: the next file's title could then disagree in silence | "either", which keeps the check. Likewise "UTC, assumed" is not "UTC" |
| a counter with two lines at one time | to advise `--sum`, which made 20.6 of 10.2 and 10.4 | `--running-total`. A column that keeps rising is offered only that |

## The wrong guess: that it would be smaller

The aim was 2,288 lines to about 1,600. **It is 3,132.** The plan assumed that an unknown layout would need one confirmation, so that detection could be careless.
But an ordinary file must go through with no question. Then nobody checks a proposal before it is used, and it must be as careful as the guesses that it replaces.

| | lines |
|---|---|
| splitting files, parsing times and numbers, formats, stations, tables | 1,445 |
| the description, and saving it | 214 |
| proposing it, and the order of lines | 759 |
| the reader, zones and repeats | 714 |

Deleting the search for a zone's words, and the checks on a header's zone and on spans, was tried by switching them off. It would save 91 lines, and 46 of the
tests' files that stop today would go through unasked. So they stay, as part of the proposal. A much smaller importer needs that confirmation.

## Speed

300 stations and two columns. Seconds of wall time, old and new alternately, three times each, on a machine with every core busy. The readings were equal byte for byte.

| | before | after | processor, medians |
|---|---|---|---|
| 100 lines | 0.98, 0.77, 0.99 | 1.07, 0.95, 0.85 | 0.84, 0.86 |
| 3 million lines in one file | 5.3, 4.2, 5.8 | 6.1, 8.1, 6.1 | 4.7, 5.5 |
| the same in 300 files, with date and time apart | 11.1, 12.4, 12.8 | 12.0, 10.6, 13.4 | 11.7, 11.4 |

Memory is the same, 0.75 GB at most. The one file pays for two sorts by station and for knowing a title on any line. Python's `csv` still takes most of the time.
A first version parsed each column of dates three more times, which cost the 300 files 2 s.

## Checks

184 variants of three samples, as people and spreadsheets save them, gave no misreading. A column of remarks was refused, and is now unused.
Some 18,000 random mutations of the tests' files gave no traceback. Each that went through was imported again from its description alone. One then failed, since a file
that was wholly left out had no layout; now it has. Some 60 files, written by a model to break the first version, showed over a dozen holes, now closed. No file came straight from a logger.

## What a file cannot show

- A twelve-hour clock that never steps back, or whose half is a column of 0 and 1.
- Totals in a plain table. They count from their time until `--stamps end` is given, which the description says.
- A second series that shares no span with the first and has no name, unless it is daily and adjacent. Or one told apart by a column of numbers, which is kept for queries.
- `--sum` on a counter is obeyed.
- A line of units under the header of a plain table is still a bad line.

## Tried again, on other files

68 respellings of one file, and 38 small files of other kinds, all made by a model, were imported. None was misread in silence.
Two tables side by side ended in a traceback, and Unix times had no option that settled them. Both are fixed. Ten digits that could as well be a short date and `HHMM` still stop the import.

These stop it, and have no option either, so the file must be edited: a column for each station; the year, month, day and hour in columns of their own; a day of the year; a date or a station that is written only in its first line; cells parted by spaces; `11.00` for a time; a unit in each cell; a spreadsheet's serial dates; and a station's name with a no-break space.
