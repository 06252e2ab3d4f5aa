# `meshjoin verify` said that windows which retention had removed were never reported

**How it showed.** A deployment that had kept its promises failed, as soon as `keep_days` had removed a report.

**Found by.** An independent check of the operator's tools.

**Cause.** The verifier got the reports that were left, and no word of the store's floor.

**Fix.** A deployment's export gives the floor. Windows that ended before it are not judged, since any of their reports may have gone.

**Test.** `tests/verify/test_excuses.py::test_windows_that_retention_has_removed_are_excused_and_no_later_ones`.

**Cost.** The floor is taken on the store's word.

**Tried and failed.** Nothing.
