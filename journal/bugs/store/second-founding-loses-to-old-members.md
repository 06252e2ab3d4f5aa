# After a second founding, the old members of etcd outvoted the new one

**How it showed.** A deployment went back to one base, and later to three. The new folders were copied over the old, whose data of etcd stayed. Those two served the past, and the true store was shut out.

**Found by.** An independent check of the operator's tools.

**Cause.** Nothing tied a member's data to its founding, and the old members had the longer log.

**Fix.** Each founding draws its own id for the cluster, which `bases.toml` records. Data whose write-ahead log names another is set aside. A list from an earlier release has no id, and accepts any.

**Test.** `tests/standby/test_member.py::test_members_of_an_earlier_founding_do_not_outvote_a_new_one`

**Cost.** None.
