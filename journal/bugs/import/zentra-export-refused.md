# A ZENTRA file with no `#` before its count was refused

**How it showed.** Its second line began `Records: 2`.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The format was known by `# Records:` alone.

**Fix.** It is also known by a line of ports above `Records:`.

**Test.** `tests/scenario/test_import_qualifiers.py::test_zentra_is_known_without_a_hash_before_its_count`

**Cost.** None.

**Tried and failed.** Nothing.
