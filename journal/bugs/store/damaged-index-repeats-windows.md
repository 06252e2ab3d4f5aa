# One flipped bit in an index of the reports had windows reported twice, or hid them from a query's stream

**How it showed.** A bit changed in a page's count of entries while the base was down. Two complete windows came again as revision 0. In the other index, it took two
reports out of `/reports?query=`, with `follows_in_query` unbroken. A bit in `totals` gave a wrong metric.

**Found by.** An independent tester of [the fix before](damaged-index-hides-rows.md).

**Cause.** The base found each query's last report and last window by indexes that have no checksum. The sum of `totals` was never checked.

**Fix.** Both are kept in a small table, `newest`, whose sum is checked whenever it is read. So is that of `totals`. The chain of reports is then true, and a reader
notices a report that an index hides as soon as another follows it.

**Test.** `tests/base/test_store_file.py::test_an_index_that_hides_the_last_report_does_not_make_the_base_go_on_from_an_earlier_one`, and the one after it

**Cost.** Each report writes one more row, and reads one for each query that has ever reported. The table is part of the schema's version 4.

**Independent check.** Damage could also end a search early, so that no report followed. A page that is not full must now reach the query's last report in `newest`.
