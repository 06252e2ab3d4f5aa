# An import passed over words beside a region's name

**How it showed.** `Time (America/New_York, no DST)` was read with summer time, an hour out.

**Found by.** An independent check of recent fixes.

**Cause.** A region was excepted from the rule that any other word needs `--zone`.

**Fix.** That exception is gone. Such a header needs a `--zone` with all the region's offsets, and one that speaks of a season must be rewritten.
The first fix took any one of the offsets. An independent check showed that a `--zone UTC` for other files then cost London its summer.

**Test.** `tests/scenario/test_import_doubts.py::test_words_beside_a_region_are_not_passed_over`

**Cost.** A harmless remark beside a region needs `--zone` too.
