# Other ways to a third reading cleared on one lost sample

**How it showed.** `max(mm, 3)[3]`, `nth_value`, `OFFSET 2` and a `row_number` under a second name gave the all-clear in steady rain when one sample of three was skipped.

**Found by.** An independent check, on real processes.

**Cause.** [The earlier fix](rank-ignores-a-skip.md) knew only ranks, and followed them only into a test.

**Fix.** A rank counts wherever it is used, unless it is only shown or sorted by, or the first rows are taken. So does whatever takes a row by its position: those above, `arg_max` with a count, `lag` and `lead`.
A step from one reading to the next does not, as it only spans the gap. Nor does an `OFFSET` into the answer's own groups.

**Test.** `tests/query/answers/test_adding.py`, and `test_nor_under_a_query_that_takes_a_later_reading` in `tests/stories/test_skips.py`.

**Cost.** Such an alarm may clear two windows later.

**Tried and failed.** The first form went by sqlglot's classes. It passed its unit test and missed `nth_value` on real processes, since the base keeps calls as they were written.
