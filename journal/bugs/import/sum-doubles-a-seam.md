# `--sum` doubled the line that two downloads in one file share

**How it showed.** Two downloads were joined by `cat`. The first ended with the line that began the second, and its 5 mm became 10.

**Found by.** An independent check.

**Cause.** Only lines of different files were known to be of different downloads.

**Fix.** What follows a header counts as a file of its own, also if that header differs in case or has a byte order mark.

**Test.** `test_the_line_that_ends_one_download_and_begins_the_next_is_not_summed` in `tests/scenario/test_import_heads.py`.

**Cost.** Tips of one time that a page's header parts stop the import, until that header is removed.
