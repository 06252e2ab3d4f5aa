# `meshjoin verify` charged a retirement to every quarter of an hour of the season

**How it showed.** Seven drawn workloads on steady or lopsided links, or with brief bursts, lasted 142 to 175 days by the verifier. Each had one node retired.

**Found by.** The [drawn workloads](../../checks/drawn-workloads.md).

**Cause.** A change of the fleet costs the hottest relay 0.1 to 0.3 J, once. The verifier took that for a part of the run's rate.

**Fix.** It is paid for once, [as a recovery is](verify-repeats-a-recovery.md).

**Test.** `tests/verify/test_excuses.py::test_a_change_of_the_fleet_is_paid_for_once_and_not_all_season`

**Cost.** None.

**Tried and failed.** Nothing.
