# A measure that turned NULL cleared a flood, if the text did not spell its name

**How it showed.** A gauge's `mm` turned NULL in a flood. An alarm with `WHERE mm > 8` turned unknown. One with `COLUMNS('^mm') > 8`, or with a list of aliases for the table's columns, was `cleared`.

**Found by.** An independent check, on real processes.

**Cause.** The columns that are [watched for NULL](null-readings-clear-a-flood.md) were those that the text named as columns.

**Fix.** The burden is turned round (`query/sql/deciding.py`). Any word counts, as in `USING`. A text that reaches columns by a pattern, a place, a whole row or a natural join has all its measures watched.
A column that is shown counts too if `LIMIT`, `DISTINCT ON` or `GROUP BY` could go by its place.

A second check found that `SELECT * RENAME (mm AS depth) ... WHERE depth > 8` still passed for only showing it. An item with an alias inside it now counts.

**Test.** `tests/query/answers/test_deciding_names.py`

**Cost.** Under such a spelling, a NULL in a measure that does not matter keeps an open alarm unknown too.

**Tried and failed.** Nothing.
