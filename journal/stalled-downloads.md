# Downloads that nobody read filled the base's memory

**How it showed.** A viewer's 40 unread downloads took 1 GB.

**Cause.** A CSV or Parquet file was made whole before it was sent. Any download also keeps its window's rows while it
lasts, and an unread page of JSON stays in its connection's buffer.

**Fix.** Files are made a batch at a time. Each role has four downloads at once, and one that has stopped reading gives
way to one that waits. What all connections leave unread is bounded too.

**Test.** `tests/serve/test_downloads.py`

**Cost.** A fifth download waits for its turn. One that is not read for 3 s may be cut off. A Parquet download has row
groups of at most 5,000 rows.
