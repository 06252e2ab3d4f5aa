# A run with a table of codes could not be resumed by the next version

**How it showed.** `42876b1` began a run whose lookup table had a column of codes such as 1.1 and 1.6. The next version refused to resume or verify it, as "of another scenario".

**Found by.** An independent check of upgrades.

**Cause.** [A mend](codes-equal-other-numbers.md) changed which columns are text, and the scenario's fingerprint covers the tables as they are typed.

**Fix.** The reading by earlier rules, which is tried when the fingerprint differs, now types codes by the earlier rule too. New runs, and tables that are loaded later, are not affected.

**Test.** `tests/cli/test_earlier_run.py::test_its_columns_of_codes_keep_the_types_that_they_had`. A run that `42876b1` itself had begun was also resumed.

**Cost.** The old guess stays in the code, for those runs alone. They keep what it guessed, and a warning says so.

**Tried and failed.** Nothing.
