# A table of more than 32 columns was admitted, though its bands and series could not be decoded

**How it showed.** With 33 columns, a gauge that had slept could never be asked for its readings. With 34 and uneven sample times, no row ever came.

**Cause.** The decoder's limit on columns, and its limit of 64 tables, were known nowhere else.

**Fix.** A scenario that exceeds either is refused, with its file and line.

**Test.** `tests/scenario/test_read.py::test_a_table_with_more_columns_than_the_radio_can_carry_is_refused`

**Cost.** A sensor can measure 32 columns at most.
