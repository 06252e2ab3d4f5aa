# A backup that was restored after a kill met the old store's log, and was spoilt

**How it showed.** The run was killed, a backup was copied over `base.sqlite`, and the run was resumed. The store was then corrupt, or the backup was ignored in silence.

**Found by.** The audit of `fc189c9`.

**Cause.** A kill leaves `base.sqlite-wal`, and SQLite applies it to whatever file has the store's name.

**Fix.** Each commit raises a count in the file's first page. Before anything opens the store, `--resume` compares the file's count and format with the log's, and refuses a log
of another store in one line that says what to do. A page-by-page copy that is no older than the log is accepted, since the log then makes it the newest store, whole.

**Test.** `tests/base/test_store_file.py::test_a_backup_beside_the_log_of_the_store_that_it_replaced_is_refused_and_left_alone`, and `tests/emulator/processes/test_restored_by_hand.py`

**Cost.** Each commit writes one more page.

**Independent check.** After 3,014 kills, in commits and checkpoints and with readers open, no log was wrongly taken for another store's. A test fails without each part of the rule.

The script that first showed this grew its store by loading one table again and again. That [now changes nothing](../api/repeated-change-answered-otherwise.md), so the script can no longer
be set up. With one row that differs in each load, and no other change, it shows the bug at `fc189c9` and holds here.
