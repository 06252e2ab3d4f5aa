# A plain `UNION` of three tables was refused as one "of so many parts"

**How it showed.** A `WITH` that unites rain, soil and river, joined with a lookup table and compared with its own mean and deviation, was refused. So was a join of three of its aggregates.

**Found by.** An independent check of [the fix](join-priced-at-nothing.md) that caused it.

**Cause.** Three tables that are named three times are nine reads, and only eight had the benefit of the doubt.

**Fix.** Fifteen have it (`query/answers/uncountable.py`).

**Test.** `tests/base/catalog/test_budget.py::test_a_union_of_three_parts_that_is_named_three_times_is_not`

**Cost.** A text with nine to fifteen reads, of which pricing leaves a union unsplit, is priced without that union's rows. The limits on each window still hold it.

**Tried and failed.** Nothing.
