# An export had a gap where a text was replaced, and none where it was paused

**How it showed.** Totals of ten minutes became totals of one. The export called minutes `unreported` that lay in a complete window of the same file. The reverse was found while fixing it: a pause did not show if the next text had no window that ended in it.

**Found by.** An independent test of the released programs.

**Cause.** Lacking windows were counted by the text of the next report, or of the last one.

**Fix.** Each text accounts for its own term (`serve/exports/texts.py`): the windows that it owed, and those that a pause or a drop cost it before a later text began.

**Test.** `tests/serve/test_export_changes.py`: `test_a_replacement_leaves_no_gap_in_any_span`, `test_a_pause_shows_though_the_next_text_has_no_window_in_it`

**Cost.** None.

**Tried and failed.** The first fix took each renewal, for a new fleet or table, for a text of its own. In 180 drawn runs of replacements, pauses and changes of the fleet, 11 had a gap with no pause. Nine were invented by that (`test_nor_does_a_change_of_the_fleet_while_both_texts_report`). The other two were the first text's windows from before it owed any, which the check now allows. Those 11 hold.
