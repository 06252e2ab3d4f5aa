# A second header was left out as a bad line

**How it showed.** Two downloads were in one file, with their columns in another order, or another zone. With `--skip-bad-lines`, as the error advised, a temperature of 13 became 13 mm of rain.

**Found by.** An independent check, on the real programs.

**Cause.** Only an equal header began a new table. Any other was one bad line, and the lines under it were read by the first. A second title had the same fault, so one logger's readings went to another station.

**Fix.** A header that differs stops the import, whatever the options. So does a line among the readings that speaks of a zone, and a title that differs in a file with no column of stations. The first fix missed six such heads, and refused the same header with a byte order mark, as an independent check showed.

**Test.** `test_a_second_head_that_differs_is_no_bad_line_to_leave_out` and `test_nor_is_another_loggers_title`.

**Cost.** Such a file must be split.
