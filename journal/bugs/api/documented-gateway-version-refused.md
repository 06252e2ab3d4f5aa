# A gateway that was built from its page was turned away

**How it showed.** The page gave version 2, its test vector 1, and the base wanted 3.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The test of the page checked its fields, but not that number.

**Fix.** The page and its vector give the base's version.

**Test.** `tests/gateway/test_messages.py::test_the_page_gives_the_version_that_a_base_welcomes`

**Cost.** None.

**Tried and failed.** Nothing.
