# Files as scripts and platforms write them were misread or refused

**Found by.** An independent check.

| name | how it showed | cause | fix |
|---|---|---|---|
| key-column-is-skipped-on-advice | On the import's own advice, a battery's volts joined the rain | A column that tells series apart was known only by a list of headers | Whatever its header, a skipped column that has recurring words in every line, beside one column of values, names series |
| closing-midnight-goes-back-a-day | Each day's total, with only a date, was kept as one more tip | So many steps back made the file pass for one in no order, which is not checked | The order is taken from the lines that have a time. A bare date that steps against it is a bad line |
| dotted-year-is-read-as-the-day | `26.05.04` was 26 May 2004, and each midnight leapt a year | Dots meant the day first, whatever the lines showed | Any order in which the days lie closer together is a rival, so the import asks. That covers the month first too |
| float-noise-blames-the-peak | `0.6000000000000001` stopped the import at the storm's peak, with advice to erase that | Noise counted as decimal places, and the greatest value was blamed | A number is read to the 15 digits that a double holds. Beyond nine places, the line with the digits is named |
| date-in-three-columns-is-refused | No header was found | No role stands for a year | Such columns are joined as the sheet is read, unless another has the date |
| unnamed-row-numbers-are-refused | No option let R's `write.csv` in | A column with no name was refused before roles were given | Rising numbers from 0 or 1, in a first column with no name, are left out. Times under an empty header get their true cause |
| hobo-export-with-no-title-is-refused | `Logged` was not a number | The format was known by one spelling of `End Of File` | By any, and by the logger's serial number in a header |
| lookup-title-blames-the-header | The true header was blamed | A table's first line is its header | A first line of one cell or none, above a line of names, is refused as a title |

**Not chosen.** To leave unnamed numbers out of lookup tables and `nodes.csv` too. There they may be ids that lack their header, and the refusal already gives the cause.

**Tests.** `tests/scenario/test_import_scripts.py`. 17 of its 20 fail without the fixes.

**Cost.** Monthly readings with dotted dates now need `--dates`. A skipped column of recurring words that names no series needs `--role COLUMN=unused`.

**Left.** The misreadings under "What a file cannot show" in `docs/importing.md` have not been tried again. Two more are listed there.
