# A subtotal could arrive without word that its column was NULL

**How it showed.** A gauge's measure turned NULL while it was cut off. Its answer lost one fact on the way, the window was complete, and the alarm cleared.

**Found by.** A reading of the design gave the lead, and a test showed it.

**Cause.** A column's lapse went as a fact of its own, beside the subtotal. A full pool drops facts one by one.

**Fix.** `Subtotal` and `Subtotals` carry all their lapses. So they need no longer be cut at one.

**Test.** `tests/stories/test_lapses.py`: `test_a_subtotal_cannot_arrive_without_the_lapse_of_its_column`.

**Cost.** The wire's format. With no lapse, no bit changes.
