# Damage to a report's number or start hid an open window, and a damaged index misled a wipe

**How it showed.** One flipped bit in the number of a report, or in the start of a window on the shelf, and the base never revised that window, or went on from an earlier revision.
One flipped bit in an index, and the windows that a wiped base was asked to report again were the wrong ones.

**Found by.** An independent check of [the mend before](damaged-index-hides-latest.md), by reading.

**Cause.** The search for open windows still sought its first row by number, and checked only the rows that claimed to lie in its span. `Archive.last_words` and `last_windows` went by an index.

**Fix.** One function, `store_tables.last_words`, serves the base and the wipe. It goes down the table from its end, with no search. Then it adds up the steps from each report to the one that it follows, which shows a row that a damaged page has hidden.
For the shelf it also checks each query's last report, and any whose window has another length than that one's: so a damaged start is found without checking all later rows. `last_windows` uses no index, and checks the rows that it takes.

**Test.** In `tests/base/test_store_file.py`: `test_nor_does_damage_to_its_row`, `test_nor_does_a_flipped_bit_of_its_number_its_times_or_its_page`, `test_no_flipped_bit_of_an_index_changes_what_a_wiped_base_is_asked_to_report_again`.

**Cost.** None that could be measured: with three days of 40 queries, a restart searches for 1.8 s and the shelf for 0.2 s, as before.

**Tried and failed.** Following the chain of reports row by row in Python: that tripled the cost of taking windows off the shelf.
