# A restored audit log lacked another base's term

**How it showed.** A base had been active twice. Its backup came back without the lines of the time between.

**Found by.** An independent check of recent fixes.

**Cause.** The file got only the store's lines after the last that it had.

**Fix.** It gets all that it lacks, in order of time.

**Test.** `tests/backup/test_records.py::test_the_audit_log_gets_the_lines_of_another_bases_term_in_their_place`

**Cost.** The file is written anew, and not appended to.
