# One skipped sample still clears an alarm that wants several readings in a row

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** In steady rain, one sample of three was skipped in two windows. Alarms cleared and were raised again under `ts - lag(ts) < 11000`, a step of a step, a rank renamed by `t(node, n)`, and a self-join of three readings. One NULL does the same to `mm - lag(mm)`.

**Found by.** An independent check of the fixes, on real processes. The release does the same for the skips.

**Cause.** A skip counts only if the text is seen to need every sample, and `adds_up` goes by a list of spellings. This is the third check that has found more.

**Fix.** None: it is open, and was found too late to try one. The sure form is the reverse, a list of the texts that need only one reading. Every other alarm would then clear up to two windows later after a skip, which was not measured.

**Test.** `tests/stories/test_skips.py::test_nor_under_a_query_that_wants_readings_in_a_row`, which is expected to fail.

**Cost.** None.
