# Downloads that nobody read filled the base's memory

**How it showed.** A viewer's 40 unread downloads took 1 GB.

**Found by.** The audit of `fc189c9`.

**Cause.** A CSV or Parquet file was made whole before it was sent. Any download also keeps its window's rows while it
lasts, and an unread page of JSON stays in its connection's buffer.

**Fix.** Files are made a batch at a time. Each role has four downloads at once, and one that has stopped reading gives
way to one that waits. What all connections leave unread is bounded too.

**Test.** `tests/serve/test_downloads.py`

**Cost.** A fifth download waits for its turn. One that is not read for 3 s may be cut off. A Parquet download has row
groups of at most 5,000 rows.

**The fix cut off honest readers.** What viewers left unread counted against an operator's slow page, which was closed
first. Each share now has its own bound, of 64 MiB. And a download that was read at 100 kB/s was taken for stalled,
because the kernel takes megabytes at once and then nothing. It now holds only 64 KiB unsent. Both are tested in
`tests/serve/test_downloads.py`.

**Independent check.** Of 45 downloads at once, all arrived. Two ways to cut off an honest reader were found and mended. Four viewers who read 64 KiB every 3 s keep their turns until their files end, which delays only other viewers' downloads.
