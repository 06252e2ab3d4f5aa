# A layout in a date's header was passed over

**How it showed.** Under `Date (MM.DD.YYYY)`, 07.01.2026 became 7 January.

**Found by.** An independent check of [the fix for bracketed headers](bracketed-time-header-is-refused.md), which had caused it.

**Cause.** Any layout counted as understood, and nothing used it.

**Fix.** It gives the order. One that cannot be read stops the import.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_layout_in_the_header_gives_the_order`

**Cost.** None.

**Tried and failed.** Nothing.
