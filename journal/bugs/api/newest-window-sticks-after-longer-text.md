# The newest window stayed the old text's, for as long as the new window is

**How it showed.** An alarm's text was replaced by a total of an hour. For that hour `/queries`, `/matches` and the metrics showed the old text's last window, with 0 rows, while the new one matched.

**Found by.** An independent test of the released programs.

**Cause.** `Tally` took the window that starts last for the newest. A longer text that begins at once has windows that end later, and start sooner. The console sorted its windows in the same way.

**Fix.** The newest is the last to end. Of two that end together, it is the later text's.

**Test.** `tests/serve/test_export_changes.py`: `test_the_newest_window_is_the_last_to_end`

**Cost.** None.
