# After a wipe, a run of matches did not reach from one text into the next

**How it showed.** An old text's last window was open at the wipe, and matched when its probe returned. With the new text's first three it made a run, but nobody was told.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** The windows that are judged again were sought only in the open window's own text.

**Fix.** They are its neighbours among all the query's lost windows.

**Test.** `tests/stories/test_wiped_alarms.py`: `test_its_count_reaches_from_one_text_into_the_next`.

**Cost.** None.
