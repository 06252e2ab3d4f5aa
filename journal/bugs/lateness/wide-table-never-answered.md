# A table of more than 32 columns was admitted, though its bands and series could not be decoded

**How it showed.** With 33 columns, a gauge that had slept could never be asked for its readings. With 34 and uneven sample times, no row ever came.

**Found by.** The audit of `fc189c9`.

**Cause.** The decoder's limit on columns, and its limit of 64 tables, were known nowhere else.

**Fix.** A scenario that exceeds either is refused, with its file and line.

**Test.** `tests/scenario/test_read.py::test_a_table_with_more_columns_than_the_radio_can_carry_is_refused`

**Cost.** A sensor can measure 32 columns at most.

**Independent check.** Tables of 32 columns came through on the smallest nodes and frames. But the bands of several could make a flooded request of
over 64 frames, whose numbers wrap, so that its tail passed for a whole packet. The link now sends nothing so long, and such a request goes without
its bands: `tests/net/test_link.py::test_no_part_of_a_broadcast_that_is_too_long_to_number_is_taken_for_a_packet`,
`tests/base/backfill/test_flooded.py::test_bands_that_would_fill_most_of_a_packet_are_left_out_of_a_page`.
