# A query was admitted as if every battery were full

**How it showed.** A dear query ran by an override and was dropped. What it left of a relay just covered idling. A new
query was admitted with no warning, and the relay died within the season.

**Found by.** The audit of `fc189c9`.

**Cause.** Admission set a whole season against a whole battery, whatever the base's own accounts said.

**Fix.** It sets what is left of the season against what is left of each battery, and spares worn nodes in its trees. A
battery that is already empty refuses nothing. A preview uses the same figures.

**Test.** `tests/base/test_judging.py::test_a_query_is_judged_by_what_is_left_of_the_battery`, and
`test_a_query_is_judged_for_what_is_left_of_the_season`

**Cost.** The same text may be admitted one day and refused the next. Once the season is over, energy refuses nothing.

**Independent check.** One node that was too worn to idle until the season's end refused every query until it died, even
with a way round it. Such a node is now left out of the trees, unless others depend on it:
`test_a_relay_that_is_nearly_empty_refuses_a_query_only_if_there_is_no_way_round_it`.
A second check wore out or emptied sources, relays and all nodes at once. Only worn relays with no way round refused a query, and the preview agreed.
