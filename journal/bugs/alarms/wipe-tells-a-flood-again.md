# After a wipe, a flood that had cleared is told again

**How it showed.** A node was dead, so every window was open. After the wipe they were judged afresh, and another place's old flood got a second alarm, marked `late`.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** The alarms' history went with both copies of the store.

**Fix.** None is safe. Take two histories with the same reports. In one the receiver took the raising. In the other it was down, and the raising was lost in its queue. No node, report or reader tells them apart, and a mail cannot be asked. To keep quiet in the first is to leave the second flood untold.

An attempt (`eaedf1f1`) took every match from over a minute before the wipe as told. This bug's test then held, but a flood was hidden: `test_its_count_reaches_from_one_text_into_the_next` got no alarm at all. It was rejected.

Only a third copy of what each receiver had taken could tell them apart, such as one at the gateways. It would have to be written after the receiver's answer, so a loss between the two would still repeat, and a run has no such place. It was not built. So [it is a known issue](../../checks/2027-01-10-keys-and-clocks.md#the-four-new-proofs), and a limit only for those last moments.

**Test.** `tests/stories/test_wiped_alarms.py` plays two histories that leave the same store and logs. The flood was told in one, and not in the other. Both must raise it once, with its own `since`, and clear it.

**Cost.** None.
