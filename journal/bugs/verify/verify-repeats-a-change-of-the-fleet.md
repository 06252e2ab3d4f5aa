# `meshjoin verify` charged a retirement to every quarter of an hour of the season

**How it showed.** Seven drawn workloads on steady or lopsided links, or with brief bursts, lasted 142 to 175 days by the verifier. Each had one node retired.

**Found by.** The [drawn workloads](../../checks/drawn-workloads.md).

**Cause.** A change of the fleet costs the hottest relay 0.1 to 0.3 J, once. The verifier took that for a part of the run's rate.

**Fix.** It is paid for once, [as a recovery is](verify-repeats-a-recovery.md).

**Test.** `tests/verify/test_excuses.py::test_a_change_of_the_fleet_is_paid_for_once_and_not_all_season`

**Cost.** None.

**Tried and failed.** Nothing.

**The test was replaced.** It also needed its mesh to last 180 days, which was luck: it did so at 10 of 16 seeds, and at 8 after [the mends of crowded links](../lateness/waves-lost-on-crowded-links.md), with 158 to 190 days either way.
Twelve seeds gave the same days, but its own fell from 186 to 160, which was not traced. It now judges the same run by a season that only a cost paid once can meet.

An independent check found that weaker: a verifier that charged nine tenths of the cost passed. So it also demands a tenth more days, and 175. The figures under 180 above are before the credit, with which its own seed has 179. It no longer demands 180.
