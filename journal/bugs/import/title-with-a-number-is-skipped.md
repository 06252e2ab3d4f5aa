# A second title with a number in it was left out, so one logger's rain went to another

**How it showed.** Two TOA5 files were joined by `cat`, and imported with `--skip-bad-lines`. The second's readings went to the first's station. A second `UTC offset,+2` was left out too.

**Found by.** An independent check.

**Cause.** [An earlier fix](second-head-is-left-out.md) took any line with a number for a damaged reading.

**Fix.** A line that begins as a line of the first title does, and has no date or time, is a title whatever numbers it has. So is one with no date just above a repeated header: an independent check showed that `Weir,4472` after `Mill,4471` still passed. It speaks of a zone if that line of the first title did.

**Test.** `test_a_second_title_is_no_bad_line_for_having_a_number` in `tests/scenario/test_import_heads.py`, whose six cases failed.

**Cost.** In a file with no column of stations, titles that differ only in a number stop the import.
