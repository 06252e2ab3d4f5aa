# An unforeseen error ended the scan of the store for good

**How it showed.** By reading. After one `MemoryError`, nothing would have looked for silent damage until the next start.

**Found by.** An independent reading of the code.

**Cause.** Its thread caught only the store's own errors.

**Fix.** It logs any other, and tries again.

**Test.** `tests/store/test_scrubber.py`

**Cost.** None.

**Tried and failed.** Nothing.
