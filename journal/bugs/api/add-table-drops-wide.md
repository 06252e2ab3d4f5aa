# `fleet add-table` made a wide column narrow

**How it showed.** `--column total:1:wide` gave a column of 16 bits, so `WHERE total > 5000` was complete and empty while a node measured 7000.5.

**Found by.** An independent check.

**Cause.** The command parsed `:wide`, and did not send it.

**Fix.** It sends the list of wide columns. That was the only part of the parsed table that it left out.

**Test.** `tests/serve/test_fleet_repeats.py::test_the_command_adds_a_wide_column_as_wide`

**Cost.** A table that was added so stays narrow, and must be added again under another name.

**Tried and failed.** Nothing.
