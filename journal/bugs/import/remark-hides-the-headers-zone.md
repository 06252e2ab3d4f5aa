# A remark hid the zone in a header

**How it showed.** `Time (in UTC)` was read in the zone of `--zone`.

**Found by.** An independent check of [the fix for bracketed headers](bracketed-time-header-is-refused.md), which had caused it.

**Cause.** Any remark made the header's zone count for nothing.

**Fix.** Only one that may be an offset does.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_remark_leaves_the_headers_zone_in_force`

**Cost.** None.

**Tried and failed.** Nothing.
