# A read that the disk failed counted as a failure of the base's program

**How it showed.** By reading. An error in the watch's read of the store's first page was an exception in the base, or in the emulator, and could end the run.

**Found by.** An independent tester of the operator's tools.

**Cause.** [The watch](store-deleted-while-running.md) expected no error but a missing file.

**Fix.** Such a look tells nothing. The watch keeps what it last saw, and looks again at the next event.

**Test.** `tests/base/test_store_file.py::test_a_read_that_fails_tells_the_watch_nothing_and_it_looks_again`

**Cost.** None now. A copy over the store went unnoticed for as long as its first page could not be read. The watch has since come to read no page at all: `tests/store/test_limits.py::test_the_watch_needs_no_read_of_the_store`.

**Tried and failed.** Nothing.
