# A short pause left no gap, and was said to go on

**How it showed.** A hopping query was paused for less than its window, and its timeline had no gap. After the resumption its alarms still said that it was paused. Of a retired node, a window said that none of its readings count, though most do.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** A gap was drawn only between windows that did not overlap. An alarm's reason changed only with the next report. The words for `retired` were from before such readings counted.

**Fix.** A skipped hop is a gap, the reason changes in the round of the resumption, and the words are those of the manual.

**Test.** `tests/serve/test_console_freshness.py`: `test_a_short_pause_shows_as_a_gap_and_is_not_said_to_go_on`. The words for `retired` have none.

**Cost.** None.
