# A time's header with a remark in brackets was not found

**How it showed.** `Time (local)` gave "no line is a header", even with `--zone`.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Only a known zone was taken off a header before it was matched.

**Fix.** Brackets are taken off too. A layout in them is understood, and any other remark needs `--zone`.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_sign_of_a_zone_stops_the_import_until_the_zone_is_given`, and `test_an_ordinary_file_goes_through`

**Cost.** None.

**Tried and failed.** Nothing.
