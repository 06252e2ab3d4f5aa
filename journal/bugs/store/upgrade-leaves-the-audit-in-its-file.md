# After an upgrade, a restore with the log lost the audit lines of the old release

**How it showed.** `a52fd728` took a backup, and then added a user. It was upgraded, ran, and lost its folder. After the restore that user was there, from the commit log, but no line said who had added him.

**Found by.** An independent check of the operator's tools, as a lead. It repeated on both releases' real programs: four lines of six came back, and now all do.

**Cause.** That release kept a lone base's audit log only in its file. Every deployment now commits each new line, but only `standby init` committed the earlier ones.

**Fix.** Each start of a lone base commits the file's lines that the store lacks, unless `keep_days` has removed them.

**Test.** `tests/backup/test_records.py::test_the_lines_from_before_an_upgrade_outlive_the_folder_too`, and the one after it.

**Cost.** One commit at the first start, as large as that file. If the folder is lost before that start, those lines never had a second copy.
