# A base that ran alone ignored tickets

**How it showed.** A change from `Client` was held up by a link, and given up. It then undid a later one.

**Found by.** An independent check of the proof that [this cannot be mended without tickets](old-change-undoes-a-later.md).

**Cause.** With no peers, the API fetched a new ticket for every request as it came, even one that asked for its own.

**Fix.** That exception is gone.

**Test.** `tests/serve/processes/test_relay.py::test_a_base_that_runs_alone_makes_no_change_that_asks_for_a_ticket_first`

**Cost.** `Client` and the console send each change twice, as they did among several bases. That was not timed.
