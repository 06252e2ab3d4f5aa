# `meshjoin verify` asked for windows from before their text was submitted

**How it showed.** A query was replaced on a restored base, and a lost change of the fleet then came back. 2 of 40 simulated sequences repeated it.

**Found by.** An independent check, as a lead.

**Cause.** What a replaced text owes was counted from its renewal, which had been dated back.

**Fix.** It is counted from the text's own submission. After an ordinary renewal that is stricter, since the windows that were under way are now owed too.

**Test.** `tests/verify/test_returned_changes.py`

**Cost.** None.
