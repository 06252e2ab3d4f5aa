# Two backups to one name both succeeded

**How it showed.** Two deployments were backed up to the same name at the same moment. Both exited with 0, and one file was left.

**Found by.** An independent check.

**Cause.** The name was checked at the beginning, and taken at the end by a rename that replaces.

**Fix.** The name is taken with `O_EXCL` just before the rename, so the slower one is refused.

**Test.** `tests/backup/test_proof.py::test_of_two_backups_to_one_name_the_slower_is_refused`

**Cost.** A kill between those two calls leaves an empty file, which `restore` refuses.

**Tried and failed.** A hard link would do it in one call, but FAT and many shares have none.
