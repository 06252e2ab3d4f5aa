# A member voted on a copy of etcd's own folder

**How it showed.** `bases/etcd/member` was put back from a copy, and a confirmed table was gone.

**Found by.** An independent check, on real processes.

**Cause.** The stamp lay beside that folder, and nothing tied it to the log inside.

**Fix.** [The same](old-disk-votes-beside-a-restarted-member.md): what is compared is now the write-ahead log itself.

**Test.** `tests/standby/test_member.py::test_a_member_with_old_data_makes_no_quorum_that_lacks_a_commit`

**Cost.** None of its own. Copying or `chown` no longer costs a member its data.

**Tried and failed.** Nothing.
