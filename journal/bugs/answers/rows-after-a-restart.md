# `query watch --rows` died when the base restarted

**How it showed.** With a report in hand when the base was killed, it exited 3 after 1 of 26 reports. After a rollback
it exited 2, with "there is no report 7".

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only the stream was tried again, and not the requests for rows.

**Fix.** `Client.rows` and `Client.answer` wait for the base. A watch names on standard error each report that was lost
before its rows were read, and goes on. Since a lost answer to a question is fetched again and may differ, `answer`
refuses to join pages of two answers, and `query once` starts again with the new one.

**Test.** The last three of `tests/serve/test_client.py`.

**Cost.** `rows` and `answer` take two minutes to give up on a base that has gone.

**Tried and failed.** Nothing.
