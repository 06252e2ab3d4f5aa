# A second flood behind a lost log called nobody, and windows of a laxer level helped to clear

**How it showed.** A gauge was dry for two complete windows, and lost its flash before their readings were fetched. Its next flood, no worse than the first, only kept the old alarm open.
The other way round, after a threshold was lowered from 10 to 3, earlier windows at 4 counted towards the all-clear.

**Found by.** The first was admitted in [the design](../../decisions/measured-all-clear.md). The second was an independent check's lead.

**Cause.** One verdict served both to clear an alarm and to part two floods, so a calm that could not be proved did neither. And a window stores only the rows that mattered under the levels of its time, but was examined again as if it had none.

**Fix.** Windows whose reports had every source and no row part two floods, if only a hole in the log keeps them from being quiet. They still clear nothing. A window that was judged under laxer levels is unknown.

**Test.** `tests/stories/test_all_clear.py`: `test_a_calm_whose_log_is_lost_clears_nothing_but_parts_two_floods`. `tests/base/test_levels.py`: `test_windows_from_before_a_level_was_lowered_do_not_count_towards_an_all_clear`.

**Cost.** A flood whose only lull was a skipped sample, in a log that is then lost, is told twice. Lowering a level restarts the count of quiet windows.
If the reports themselves lack the source, nothing shows a calm, and the next match within 60 windows is still the same flood.
