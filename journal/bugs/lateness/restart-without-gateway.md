# A base that boots with neither a gateway nor NTP reports late

**How it showed.** As the cost of [not dating changes by a doubted clock](../answers/changes-are-backdated-after-an-outage.md).

**Found by.** Reading.

**Cause.** After a boot, the machine's clock is all that says how long the base was away.

**Fix.** None is possible. In two histories the store was last written at noon, and the machine boots with its clock at 20:00.

1. The power was off for eight hours. To be on time, the base must report those hours within a minute, and date a change at 20:00.
2. It was off for a minute, and its clock is eight hours ahead. Those windows have not begun. A report on them could never be taken back, and none would come at their real ends. A drop that is dated 20:00 would leave its query running until then.

The disk, the clock and the uptime are the same in both, so the base does the same in both. It waits, since lateness passes. With no gateway, its reports could only have named every source.

**Test.** `tests/service/test_doubted_time.py::test_after_a_boot_it_knows_which_windows_have_ended`, expected to fail.

**Cost.** None.

**Tried and failed.** Nothing. To believe leaps of up to some hours only chooses the first history for those, and a clock that is kept in local time leaps by just so much.
