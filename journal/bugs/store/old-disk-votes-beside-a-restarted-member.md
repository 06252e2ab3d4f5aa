# A member on an old disk voted beside one that had restarted

**How it showed.** A table was confirmed while c was down. Then a went away, c restarted, and b came back on an old disk. b took over, and answered 404 for the table.

**Found by.** An independent check, on real processes.

**Cause.** A member asked the others what they remembered of it, and took silence for freshness. A restarted etcd is silent until it has a quorum. The manual also admitted that a disk could go back by 5 s, or while the others were off (`etcd-snapshot-keeps-its-vote`).

**Fix.** The stamp is gone. [A member starts only once it has heard both other machines](../../decisions/member-recovery.md), and they compare their Raft logs. That has no horizon.

**Test.** `tests/standby/test_member.py::test_a_member_with_old_data_makes_no_quorum_that_lacks_a_commit`, `tests/standby/test_member.py::test_a_first_member_whose_disk_goes_back_to_the_founding_is_no_quorum_by_itself` and `tests/standby/test_recovery.py`

**Cost.** While one machine is down, a restart of a second stops the service until the first is started, replaced or declared lost.

**Tried and failed.** [The decision](../../decisions/member-recovery.md) has the other options.
