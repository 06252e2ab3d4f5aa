# After a wipe, a flood that had cleared is told again (open)

**How it showed.** A node was dead, so every window was open. After the wipe they were judged afresh, and another place's old flood got a second alarm, marked `late`.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** The alarms' history went with both copies of the store.

**Fix.** None is safe. Take two histories with the same reports. In one the receiver took the raising. In the other it was down, and the raising was lost in its queue. No node, report or reader tells them apart, and a mail cannot be asked. To keep quiet in the first is to leave the second flood untold.

An attempt (`eaedf1f1`) took every match from over a minute before the wipe as told. This bug's test then held, but a flood was hidden: `test_its_count_reaches_from_one_text_into_the_next` got no alarm at all. It was rejected.

**Test.** `tests/stories/test_wiped_alarms.py`, expected to fail.

**Cost.** None.
