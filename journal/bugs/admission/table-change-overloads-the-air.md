# A new lookup table was admitted although its readers' old texts did not fit beside the new ones

**How it showed.** Five queries read a table that says which 15 of 30 probes are watched. A new version named the other 15. Then 50 of 50 windows named healthy probes. The same load in one query was refused.

**Found by.** An independent tester of [the fix for replacements](replacement-beside-its-old-text.md).

**Cause.** Each reader was judged beside its own old text alone. So five readers were judged as six texts, and ran as ten.

**Fix.** Each is judged beside the old texts of all that were renewed before it, which count as ending.

**Test.** `tests/planner/test_prices.py::test_a_new_table_is_judged_beside_the_old_texts_of_all_its_readers`

**Cost.** Such a table is refused until some of its readers are dropped.
