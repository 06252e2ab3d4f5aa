# DWD's historical minutes were refused for the wrong cause

**How it showed.** The message was that no line is a header.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Those files have `MESS_DATUM_BEGINN` and `MESS_DATUM_ENDE`.

**Fix.** A reading's time is the end. A line whose beginning differs stands for several minutes, and stops the import with the option that keeps it as one reading.

**Test.** `tests/scenario/test_import_qualifiers.py::test_dwds_minutes_are_read_and_a_span_of_them_only_when_asked`

**Cost.** Files with such spans need one option.

**Tried and failed.** Nothing.
