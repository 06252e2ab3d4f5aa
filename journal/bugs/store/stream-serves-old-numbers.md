# After reports got new numbers, the stream served the old ones, and a consumer looped on one

**How it showed.** A better copy took over under a running API. A consumer whose cursor lay among its reports was given the next under a number that had gone. Its rows got 404, so `watch` went back for it: 2,960 times in 30 s.

**Found by.** An independent check of the operator's tools.

**Cause.** The API holds the last 1,000 reports in memory, each by the number before it. Only retention removed any.

**Fix.** It forgets them all when a report follows an earlier one than the last.

**Test.** `tests/service/test_better_copies.py::test_no_stream_is_given_a_report_from_memory_under_its_old_number`

**Cost.** None.
