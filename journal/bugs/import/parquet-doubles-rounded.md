# Readings that came as doubles in a Parquet file were rounded in silence

**How it showed.** 8.04 in a `DECIMAL(5,1)` column became 8.0, so `mm > 8` found nothing in a complete window. So it was
with `ts` and `node`, in `history/`, and with the values of a live storm.

**Found by.** The audit of `fc189c9`.

**Cause.** Arrow's cast from a double to a decimal rounds. Only its casts from decimals and text refuse.

**Fix.** A floating-point number stands for the shortest decimal that it prints as, and that must fit exactly. A storm's
values must fit as a file's do.

**Test.** `tests/scenario/test_read.py::test_a_number_that_would_be_rounded_is_refused_whatever_its_type`,
`tests/emulator/processes/test_service.py`

**Cost.** A file with the noise of arithmetic in it, such as 0.30000000000000004, is refused until its owner has rounded
it.

**Independent check.** Doubles that were typed in or rounded pass. Computed ones, such as three tips of 0.2 mm, are refused; that stays, since rounding them would change what `mm > 0.6` finds in the file. But the refusal named no value, and other tools print 0.6. It now gives the row, every digit and the remedy (`test_noise_that_other_tools_do_not_print_is_pointed_out`).
