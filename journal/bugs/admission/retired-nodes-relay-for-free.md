# Admission routed traffic through retired nodes, whose batteries never ran out

**How it showed.** After five of six relays were retired, a query that one relay cannot carry for a season met no objection.

**Found by.** The test for [judging a change of the fleet](fleet-change-skips-admission.md).

**Cause.** The map and the survey keep a retired node's links. The planner shuns it, but admission's forecast did not, and took its battery to be endless.

**Fix.** `planner/admission.py` leaves out the links of retired nodes.

**Test.** `tests/base/test_misfits.py::test_a_new_query_is_not_priced_as_if_retired_relays_still_shared_the_work`.

**Cost.** A source that only a retired node leads to is priced as having no route, even if that node has been left on.

**Tried and failed.** Nothing.
