# Station 1.6 got the limit of station 2, in complete windows

**How it showed.** The stations were called 1, 1.1, 1.10, 1.6 and 2, and a table of limits listed only 1 and 2. Joined with it, three stations raised false alarms. The [earlier mend](codes-merge-into-one-number.md) also turned a column of true numbers into text, so that `max` was wrong.

**Found by.** An independent tester of the operator's tools.

**Cause.** To compare text with a number, DuckDB casts the text to the number's type, which rounds. The earlier mend guessed from a table's values whether a column holds codes, and no such guess can be right.

**Fix.** The guess by values is gone. A query is refused, with advice, if its bound plan casts text to a number unasked, and that text may be a code with a point. A table's change is judged in the same way.

**Test.** `tests/query/sandbox/test_codes.py`, and `tests/scenario/test_lookups.py`, whose demand that a column of another name be guessed went with the guess.

**Cost.** A table of such codes needs the name of the stations' column, or a row with a word, and otherwise the join is refused. Planning binds the query once more where there are such codes. A run that the version before began [keeps its tables' types](earlier-run-with-codes.md).

**Independent check.** A cast to text hid the cast that DuckDB added, and three harmless kinds of query were refused. Both are mended, with cases in the same test.
