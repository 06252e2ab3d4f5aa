# A change of a lookup table did not reach a replaced text that was still reporting

**How it showed.** An independent check replaced a 30-second query by an hourly one, and then changed the table that the first one read. Until the hour, its windows were `complete` by the old table.

**Found by.** An independent check.

**Cause.** Loading a table admitted anew only the newest text of each name.

**Fix.** It also renews each replaced text that reads the table and owes a window from two minutes on. Its successors are renewed after it, so they take over when they would have.

**Test.** `tests/base/catalog/test_tables.py::test_a_change_applies_to_a_text_that_reports_until_its_successor_begins`

**Cost.** Such a successor is judged again even if it does not read the table, and its refusal refuses the table.

**Independent check.** Chains of replacements were followed by hand, and each successor takes over when it would have. The test fails without the fix.
