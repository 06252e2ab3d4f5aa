# After its windows were shortened, an alarm told one flood twice

**How it showed.** The new text raised and cleared a flood. The old text's last window had the same minutes, and raised it again, marked `late` and dated too early.

**Found by.** An independent check of [an earlier fix](shortened-alarm-loses-a-flood.md), which caused it.

**Cause.** That window is filed where the new text began, so quiet windows seemed to part it from the flood that it contains.

**Fix.** Its finding keeps its true end. Its match joins one that is told in a window which it overlaps, and escalates that if it is more severe. If it comes first, its alarm stays open until the new text has reported that far, and its page stands for one of the new text's floods only.
Two floods at one place, one before the new text began and one after, are thus one, as they would have been to the old text.

The other way was to drop that window, and have the new text report from where the old one's last ended. Those reports would be past their deadlines from the start, and the first would not be the one that P66 names.

**Test.** `tests/stories/test_shortened_windows.py`: `test_a_flood_that_both_texts_have_is_told_once`, and the two after it.

**Cost.** None.

An independent check showed that the first form still raised 29 of 36 cut-off gauges' floods twice. After an outage the newest windows are revised first, then the old text's, and only then those that it overlaps.
So its match now also joins the spell of an overlapped window that is unknown. It is told after all if revisions then leave nothing to explain it. The file's last two tests show both.
