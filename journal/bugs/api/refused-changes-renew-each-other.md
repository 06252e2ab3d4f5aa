# Several changes that were being turned away got no answer

**How it showed.** Five changes to one table came at once, while the active base was unsure of the time. Four had no answer after 90 s.

**Found by.** An independent check of three machines.

**Cause.** A change that was under way voided the earlier tickets, though it would be turned away and give its own back. With each new ticket, the 15 s of patience began anew.

**Fix.** A ticket is judged only once the changes in its way are settled. So only a change that is made voids one, and each 428 follows progress. A deadline was not chosen, since every client would have needed its own.

**Test.** `tests/serve/processes/test_order.py::test_only_a_change_that_is_made_voids_an_earlier_ticket`. It replaces an expected failure whose stand-in for the base answered 428 for ever. In the first case, all five now get their 503 after 15 s.

**Cost.** A 428 can wait for a rival change to be judged.
