# Importing field data without damaging it

**The problem.** An independent check imported ordinary files, and got wrong answers with no warning. A decimal
station column became text, so `altitude > '100'` returned a station at 97.8. Ten -9999 markers were kept as
readings, and to fit them into 16 bits all rainfall was rounded to whole millimetres. One blank cell threw away
the rest of its line.

Most of this needed no choice: static columns now have decimals and NULL, and markers are recognised and counted.
What is left is that a node's reading is 16 bits for each column, with no NULL.

**Options for a line that lacks one of its values.**

| | what goes wrong |
|---|---|
| drop the line | good values are lost |
| repeat the last value | a sum of rainfall counts rain that never fell |
| store 0, and a column that says so | nothing is lost, but `pressure < 990` matches the gap unless the query asks for the flag |
| NULL in readings | right, but every band, codec and predicate on a node would need a third truth value |

**Chosen.** None of the first three is safe for everyone, so the import stops at the first such line, and the user
chooses between the first and the third with `--gaps`. Rounding is likewise allowed column by column, with `--round`.
A line with no value at all is simply a skipped sample, and a column that a kind never measures is no part of its
table, so most files need neither option.
