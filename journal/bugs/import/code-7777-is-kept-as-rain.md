# 7777 was kept as rain

**How it showed.** It stood among tenths of a millimetre.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** High codes were known only from a list.

**Fix.** Any number of one digit, four times or more, is doubtful if it stands apart from the rest.

**Test.** `tests/scenario/test_import_qualifiers.py::test_one_digit_over_and_over_may_be_a_code`

**Cost.** A true peak of 111.1 that stands apart needs `--measured`.

**Tried and failed.** Doubting any few values of over 1,000 that are a hundred times the rest. It refused four ordinary files of the tests, and a flood's discharge looks just like that.
