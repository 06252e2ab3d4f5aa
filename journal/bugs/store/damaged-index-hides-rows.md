# Damage to an index, a query or a lookup table went unnoticed until the next resumption

**How it showed.** One byte of a time was changed in the index of the readings. The chunk was passed over, and a listing was served with fewer rows than its report stated.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The store had one sum of checksums, which only `--resume` could afford to check. A row that damage hides is never read, so no checksum of its own can help.

**Fix.** Each table has a sum, and so has each index of times. The queries, lookup tables and questions are checked whenever they are read, and the state whenever the base starts or the operator's copy is made.
The base checks an index before it searches it for readings or evidence. The archive checks that a report has as many rows as it states, and that no report in a page follows one that it could not find.

**Test.** `tests/base/test_store_file.py::test_damage_to_an_index_hides_no_readings_while_the_base_runs`, and the four after it

**Cost.** A restart, and a question about the past, read a whole index: 0.1 s for a season's half a million chunks. The store's schema is version 4. A base that finds damage stops.
