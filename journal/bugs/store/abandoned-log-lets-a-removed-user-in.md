# A log that the base had gone on without let a removed user in

**How it showed.** The link to the log was deleted, as the manual says for a disk that is away. A user was removed, and the folder was lost. `restore` took up the old log, and the token worked.

**Found by.** An independent check of the fixes.

**Cause.** Any log that was not behind the backup displaced [a backup's mark](restore-with-the-log-loses-users.md), though nothing showed that it had been in use until the end.

**Fix.** A base remembers where its last log was. If it goes on without that one, it sets it aside at once, or as soon as its disk is back (`store/abandoned.py`). The log of one of several bases never vouches for users, since the others may have outlived it.

**Test.** `tests/backup/test_restored.py::test_a_log_that_the_base_went_on_without_lets_nobody_in`, and the test before it.

**Cost.** One more small file in the folder.

**Tried and failed.** If the disk stays away until the folder is lost, its log is byte for byte that of a base which stopped then. Only a gateway's receipt can tell: this is part of `removed-user-acts-before-a-gateway`.
