# A rule whose commit failed left its former columns in memory

**How it showed.** With a store that refused the commit, the base kept the old rule, but also the origins of the new one's places, and the old rule as a former one.

**Found by.** An independent check, by reading. A test then showed it.

**Cause.** Both were changed in memory inside the transaction, and read back only if it succeeded.

**Fix.** They are only written to the store, and are read back whether the commit succeeds or not.

**Test.** `tests/base/test_levels.py`: `test_a_rule_whose_commit_fails_leaves_nothing_in_memory`.

**Cost.** None.
