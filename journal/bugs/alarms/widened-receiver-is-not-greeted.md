# A receiver that was widened heard nothing of the floods under way

**How it showed.** A receiver of severe alarms was set again to want warnings too. It was told nothing of the open warning until that cleared.

**Found by.** Reading, while the queues were redesigned.

**Cause.** Its cursor had passed the events that it did not want, and a receiver that is set again keeps its place.

**Fix.** If it now wants an open alarm that it did not, its cursor goes back to that alarm's first event, as a new receiver's does. What was over by its old place is left out, and what was waiting still comes.

**Test.** `tests/serve/test_callouts.py`, the two tests of a receiver that is widened.

**Cost.** Events of other open alarms since then come again, under their old ids. To leave those out, every earlier choice would have to be stored.
