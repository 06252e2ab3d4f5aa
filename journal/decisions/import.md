# Importing field data without damaging it

**The problem.** An independent check imported ordinary files, and got wrong answers with no warning. A decimal
station column became text, so `altitude > '100'` returned a station at 97.8. Ten -9999 markers were kept as
readings, and to fit them into 16 bits all rainfall was rounded to whole millimetres. One blank cell threw away
the rest of its line.

Most of this needed no choice: static columns now have decimals and NULL, and markers are recognised and counted.
What is left is that a node's reading is 16 bits for each column.

**Options for a line that lacks one of its values.**

| | what goes wrong |
|---|---|
| drop the line | good values are lost |
| repeat the last value | a sum of rainfall counts rain that never fell |
| store 0, and a column that says so | nothing is lost, but `pressure < 990` matches the gap unless the query asks for the flag |
| **NULL in readings** | nothing, but a sum over such a column is folded in the mesh only under `IS NOT NULL` |

**Chosen.** The import stops at the first such line, and the user chooses between the first and the last with `--gaps`.
The third was tried first, and an independent check got 4.81 for an average of 5.34. NULL had been thought to need a third
truth value on every node. It does not: a column that is declared `nullable` keeps -32,768 for it, and the base compiles
"is above -32,768" into each predicate, as it already did for NULL in static columns. No band, codec or node has changed.

Rounding is likewise allowed column by column, with `--round`.
A line with no value at all is simply a skipped sample, and a column that a kind never measures is no part of its
table, so most files need neither option.

Zones, flags, codes and loggers' formats came later: see [reading field files](field-files.md).
