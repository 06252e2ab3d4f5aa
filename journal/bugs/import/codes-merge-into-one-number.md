# The codes 1.1 and 1.10 became one value, with no remark

**How it showed.** A lookup table was keyed by such stations. It was confirmed, and station 1.10 was then flagged against the threshold of 1.1. An imported column merged two groups' totals.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A column whose cells are all numbers holds numbers. Only the stations' names were checked for what that loses.

**Fix.** The import keeps such a column as text, and says so. The API refuses such a table, as only its author can tell codes from numbers.
The format of a scenario folder fixes the type, so there it is a warning.

**Test.** `tests/scenario/test_importer.py::test_codes_that_would_become_one_number_are_kept_apart`, `tests/scenario/test_lookups.py::test_an_operators_table_may_not_merge_two_codes`

**Cost.** A column of true numbers that has both 2.5 and 2.50 must be written evenly. Whole numbers, such as 5 and 5.0, are exempt.

**Independent check.** A table with `1.10` alone still matched station 1.1. Going by the column's name made true numbers text, as a second check found.
Now a column is text if it is named like a column of the stations in which two codes would merge, or mostly holds those codes.
A third check had shown that it may list other stations too.
