# An export lacked a window whose report had already come

**How it showed.** A client exported each window's span as its report came. Some files were whole, and had no row for it.

**Found by.** An independent test of the released programs.

**Cause.** The span was cut at the time that the API's process had last heard, while reports are read straight from the store.

**Fix.** The process asks the base's for the time, which does not involve its loop. The span also reaches at least to the newest report, which covers a standby and a base that does not answer.

**Test.** `tests/serve/test_exports.py`: `test_an_export_does_not_end_at_the_time_that_its_process_last_heard`

**Cost.** One exchange between the two processes for each export. While the base's is frozen, an export waits 5 s for it.

**Tried and failed.** `bbaa73ac` and `a52fd728` made two flaky tests wait for that clock, which hid the bug. Those waits, and the others in that file, have gone.
