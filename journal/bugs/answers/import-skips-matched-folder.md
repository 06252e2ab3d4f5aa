# An import skipped the folders that a pattern matched

**How it showed.** `'rain=in/*'` left out `in/later/`, with no word.

**Found by.** Reading.

**Cause.** Matches that were no files were dropped.

**Fix.** They are read like a folder that is named, and each file once.

**Test.** `tests/scenario/test_import_doubts.py::test_a_folder_that_a_pattern_matches_is_read_and_only_once`

**Cost.** None.
