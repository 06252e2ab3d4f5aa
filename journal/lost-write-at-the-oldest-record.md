# A write that the flash confirmed and did not keep can make overwritten readings pass for a pause

**How it showed.** An independent check put back a record of the lap before, as a lost write would leave it, and let the
log go round. While that record was the next to be overwritten, the lap that followed it passed for a pause, so a summary
would not have excluded the source. No fault of the emulator loses a write once it has been synced.

**Cause.** Such a record is known by [being older than the oldest](corrupt-record-wrong-total.md). When it is itself the
oldest, the flash holds just what a true pause after that record would leave.

**Fix.** None: this is still open. It lasts for one sample for each write that was lost. Nothing in the log tells the two
apart, so each record would need the number of its lap, which changes the format.

**Test.** `tests/node/test_log.py::test_nor_does_one_that_is_itself_the_next_to_be_overwritten`, which is expected to fail

**Cost.** None.
