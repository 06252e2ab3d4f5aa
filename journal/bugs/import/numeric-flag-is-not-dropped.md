# `--drop-flag 4` did nothing

**How it showed.** Where all flags were numbers, the flagged values were kept without a word.

**Found by.** An independent check of the clients and connectors.

**Cause.** Such a column was always taken for a measurement.

**Fix.** It holds flags once `--drop-flag` names a number. If no column of flags is found at all, the import stops.

**Test.** `tests/scenario/test_import_doubts.py::test_a_flag_that_is_a_number_is_dropped_on_request`

**Cost.** Each other number then needs `--keep-flag`.
