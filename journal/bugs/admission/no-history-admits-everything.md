# With no history, a join that matched all the time was admitted and emptied a battery

**How it showed.** After `scenario import`, which leaves no history, such a join was admitted with no warning and did
not last the season.

**Found by.** The audit of `fc189c9`.

**Cause.** Admission shared the planner's first guess, that a filter passes a tenth of the time and a join matches a
twentieth. The planner soon learns better, but an admission stands.

**Fix.** With no history of a table, admission takes every source to pass and to match in every round, and a refusal
says so. The planner keeps its guess.

**Test.** `tests/planner/test_prices.py::test_with_no_history_a_join_that_always_matches_is_priced_in_full`

**Cost.** With no history, a listing over hundreds of nodes is refused for energy however selective it is. It needs some
history, or the override.

**Independent check.** The README's join on 900 nodes is priced at 48 days. In the usual storm it lasts 605, and with every
reading matching and off the grid 83. The base cannot tell the two apart, so the refusal is right.
