# Among several bases, a change that got 503 was tried for ever

**How it showed.** Just after an upgrade, with no gateway yet, a change got no answer until its client gave up. The base logged 428 four times a second.

**Found by.** The test of the fixture with standbys, and an independent check.

**Cause.** The base was unsure of the time, and turned the change away, having used up its ticket. It was sent again, got 428 and a new ticket, and with that the 15 s of patience began anew.

**Fix.** A change that is turned away gives its ticket back. So the client gets the 503, with its reason, after 15 s.

**Test.** `tests/serve/processes/test_order.py::test_a_change_that_is_turned_away_keeps_its_ticket`

**Cost.** None.
