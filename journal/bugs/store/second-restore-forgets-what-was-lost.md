# A second restore was not told what the first had lost

**How it showed.** The operator restored again, with `--keep-users`. The gateway's receipt then removed all users, and a lost table was no longer named.

**Found by.** An independent check of the fixes.

**Cause.** The first restored base had left a receipt for its own old state.

**Fix.** A receipt carries on the lost changes that have yet to be repeated.

**Test.** `tests/service/test_rollback.py::test_a_second_restore_hears_of_what_the_first_had_lost`

**Cost.** None.

**Tried and failed.** Nothing.
