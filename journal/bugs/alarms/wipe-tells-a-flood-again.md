# After a wipe, a flood that had cleared is told again

**How it showed.** A node was dead, so every window was open. After the wipe they were judged afresh, and another place's old flood got a second alarm, marked `late`.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** The alarms' history went with both copies of the store.

**Fix.** See the end. With no third copy, none is safe. Take two histories with the same reports. In one the receiver took the raising. In the other it was down, and the raising was lost in its queue. No node, report or reader tells them apart, and a mail cannot be asked. To keep quiet in the first is to leave the second flood untold.

An attempt (`eaedf1f1`) took every match from over a minute before the wipe as told. This bug's test then held, but a flood was hidden: `test_its_count_reaches_from_one_text_into_the_next` got no alarm at all. It was rejected.

Only a third copy of what each receiver had taken could tell them apart, such as one at the gateways. It would have to be written after the receiver's answer, so a loss between the two would still repeat, and a run has no such place. It was not built at first. So [it was a known issue](../../checks/2027-01-10-keys-and-clocks.md#the-four-new-proofs), and a limit only for those last moments.

**Test.** `tests/stories/test_wiped_alarms.py` plays two histories that leave the same store and logs. The flood was told in one, and not in the other. `tests/service/changes/test_floods_told.py` has deployments, and a real webhook.

**Mended, by that third copy** (`alarms/told.py`). The gateways' journal gets the last event of each alarm that has ended and that every receiver has taken, every 5 s. A run's copy of the catalog gets them likewise, as the run goes.
A store that lacks one takes it into its history, and a flood whose matches all lie inside it, no worse, is not paged.

| option | verdict |
|---|---|
| raise it again, and have the courier keep quiet | the console and the stream would show an old flood as open, and a flood that turned out longer would need a page after its raising had passed |
| keep all events, and each receiver's cursor | not built. A receiver that is behind would get its backlog, but a store that has events of its own since could pass over it, and the flood would then be told to nobody |
| **keep the endings that nobody is owed** | chosen. Whatever is in doubt is raised again |

**Cost.** Up to 2,000 events of about 500 bytes at each gateway. They are the first thing to be left out if room is short. The limit `flood-told-in-the-last-moments` remains.
