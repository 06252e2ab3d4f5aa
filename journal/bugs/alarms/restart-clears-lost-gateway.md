# A restart cleared the alarm of a gateway that was still lost

**How it showed.** Receivers got an all-clear, and a new alarm a minute later.

**Found by.** An independent check, on real processes.

**Cause.** A base begins by presuming that its gateways work.

**Fix.** A gateway is well, unwell or unproved. Only one that is connected and hears a neighbour is well.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_gateway_that_stays_away_is_an_alarm_until_it_works_though_the_base_restarts`.

**Cost.** An only gateway that hears nobody for a minute is now an alarm too.

**Tried and failed.** Nothing.
