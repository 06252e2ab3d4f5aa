# A test that copied a run's folder failed now and then

**How it showed.** `test_no_number_is_used_again_after_a_whole_copy_of_the_run_is_put_back` failed once, as `base.sqlite-wal` vanished during the copy.

**Found by.** A run of the tests.

**Cause.** The test's own reader of the store had been dropped, but not yet collected. When it was, SQLite moved the log into the store and removed it. Any allocation can set that off.

**Fix.** In the tests alone. `copy_of_run` collects first, and the tests that delete a store do not mind a part that has just gone.

**Test.** With the collector off, the log was there after the run, and `gc.collect()` removed it. No assertion has changed.

**Cost.** None.

**Tried and failed.** Nothing.
