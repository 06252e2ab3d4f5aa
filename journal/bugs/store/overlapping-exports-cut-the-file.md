# Of two exports to one file, the first gave its name to the second's draft

**How it showed.** An export was started again while it ran. The first exited with 0, and `--out` was the second's half-written file.

**Found by.** An independent check.

**Cause.** `disk.put` had one draft name for each file. It is the mistake of [two backups at once](backups-at-once-overwrite-each-other.md).

**Fix.** Whatever is written in pieces has a draft of its own, which is locked. The next writer clears away those that a kill has left.

**Test.** `tests/test_disk.py::test_a_slow_writer_gives_the_name_to_its_own_draft_and_clears_away_only_a_dead_one`

**Cost.** None.

**Tried and failed.** Nothing.
