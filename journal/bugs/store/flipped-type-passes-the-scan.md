# A flipped bit that turned text into bytes passed the scan

**How it showed.** A new table moved the bits that a test flips. One turned a report's `'[]'` into bytes. The scan found nothing, so the other copy was later rebuilt from the damaged one.

**Found by.** `tests/store/test_copies.py::test_no_flipped_bit_of_either_file_is_believed`, in CI.

**Cause.** A table's checksum takes every value as bytes, and SQLite tells text from bytes by one bit.

**Fix.** The scan refuses bytes in a column of text. From version 13, the checksum also has the type of each value in a column of bytes, which may hold either.

**Test.** That one, and `test_nor_is_the_bit_that_tells_text_from_bytes`.

**Cost.** The scan goes once more through the tables that have text. That was not timed.

**Tried and failed.** Nothing.
