# etcd's quota would have stopped the bases for good

**How it showed.** It was not run to its 8 GiB. At the quota etcd refuses every put. The log is trimmed only in a term, and after announcements, which are puts.

**Found by.** Reading.

**Cause.** Nothing lifted the alarm, and nothing shrank etcd's file.

**Fix.** etcd has no quota. Once a minute a member lifts an alarm that an earlier quota has left, and defragments its file if over 256 MiB and four fifths of it are unused.

**Test.** `tests/standby/test_member.py::test_a_member_lifts_an_alarm_of_an_earlier_quota_and_gives_back_unused_room`. It calls the new code, so it was not seen to show the old fault.

**Cost.** While only one base is up, the log can fill the disk.

**Tried and failed.** Nothing.
