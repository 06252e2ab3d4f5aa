# An import passed over words beside a region's name

**How it showed.** `Time (America/New_York, no DST)` was read with summer time, an hour out.

**Found by.** An independent check of recent fixes.

**Cause.** A region was excepted from the rule that any other word needs `--zone`.

**Fix.** That exception is gone. A `--zone` that is one of the region's offsets agrees with it.

**Test.** `tests/scenario/test_import_doubts.py::test_words_beside_a_region_are_not_passed_over`

**Cost.** A harmless remark beside a region needs `--zone` too.
