# A text that had been replaced, and still ran, was left out of later admissions

**How it showed.** By reading. A replaced query runs until its last window ends, which for a long hopping window is
hours. Meanwhile another was admitted into the flash that it held, and the query plan no longer fitted the nodes.

**Cause.** Admission counted only the queries that had no end.

**Fix.** A text whose end is still to come counts for memory, air and the base's time. It does not count for energy, as
it will not run for the season. For the base's time, a name counts once, by its dearest text.

**Test.** `tests/base/test_judging.py::test_a_replaced_text_keeps_its_room_in_the_plan_until_its_last_window_ends`

**Cost.** A query may be refused until a replaced text has ended. A replacement is still not judged beside the very text
that it replaces, or a dear query could never be replaced: if both do not fit the flash, the nodes send every reading
until the old one ends.

**Independent check.** Two texts that each fit the air made 12 to 19 windows late while both ran. Judging them together
would forbid replacing the one summary for each probe that 900 nodes admit, so it stays open:
`tests/planner/test_prices.py::test_a_replacement_that_is_admitted_is_on_time_while_the_old_text_still_runs` is an
expected failure. To drop the old text first avoids it.
