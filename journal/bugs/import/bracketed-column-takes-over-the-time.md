# A second column with a remark was taken for the time

**How it showed.** Under `Time,Timestamp (received)`, the wrong one was read.

**Found by.** An independent check of [the fix for bracketed headers](bracketed-time-header-is-refused.md), which had caused it.

**Cause.** Headers were ranked by spelling alone, with their brackets off. A date's zone was also lent to `Time (local)`.

**Fix.** A header with an unknown remark gives way to any other, and borrows no zone.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_header_with_an_unknown_remark_gives_way_to_a_plain_one`

**Cost.** None.

**Tried and failed.** Nothing.
