# Fifteen million narrow rows passed for 2 MB, and exhausted the base

**How it showed.** A listing of one truth value took the base past 1.5 GB when its window was revised.

**Found by.** The audit of `fc189c9`.

**Cause.** The sandbox limited an answer by Arrow's bytes, in which a truth value is one bit. The base then made Python
objects of all the rows at once, to compare them.

**Fix.** An answer has at most 4 million rows, and each value weighs at least 8 bytes, or 64 inside a list. The base
takes rows a few at a time, and compares them by 16-byte digests. A quote, a backslash or a control character weighs 24 bytes more.

**Test.** `tests/query/sandbox/test_worker.py::test_an_answer_is_weighed_by_its_values_however_few_bits_they_take`,
`tests/base/results/test_answers.py::test_a_revision_does_not_make_objects_of_all_its_rows_at_once`

**Cost.** A window whose lists hold over a million values in all now fails, with the reason.

**Independent check.** Eleven answers that are light for Arrow: deep structures, empty lists, 400 columns, long texts. Nine stayed under 520 MB. A text of 60 million control characters and one emoji took 2.3 GB once it was written out, alone or in a list. Such characters now weigh more, and the first test has that case.
