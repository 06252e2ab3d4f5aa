# A shorter window blocked the PI export for good

**How it showed.** After a rolling total of four minutes became one of two, any PI file that spanned the change was refused for "several rows for one place".

**Found by.** An independent test of the released programs.

**Cause.** Texts hand over by their windows' starts, so some windows of both end together. The file told windows apart by their ends alone.

**Fix.** At such a moment the series has the later text's window.

**Test.** `tests/serve/test_export_changes.py`: `test_of_two_windows_that_end_together_a_series_has_the_later_texts`

**Cost.** The earlier text's value at that moment is only in the other formats. To let the earlier text speak until its last window instead would leave a series without news for up to that window's length.
