# A change of the fleet from a gateway made a base forget its first queries

**How it showed.** After `--start-empty`, the gateway gave back a change of the fleet. The queries of `queries.sql` then neither ran nor were refused.

**Found by.** An independent check.

**Cause.** They waited in memory to be planned, and the rebuild that follows a change of the fleet begins with no orders.

**Fix.** Waiting orders are carried out first, as they are before a change through the API.

**Test.** `tests/service/test_lost_fleet.py::test_a_query_that_is_still_being_planned_is_not_forgotten`

**Cost.** The loop waits for those plans.

**Tried and failed.** Nothing.
