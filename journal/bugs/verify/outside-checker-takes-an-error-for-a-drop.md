# The outside checker took a server's error for "no such query"

**How it showed.** By reading. After a wipe a dropped query may be gone, and any answer without a `state` passed for that, a 500 too.

**Found by.** The author, by reading.

**Cause.** The operator noted the answer's body, and not its status.

**Fix.** Only a 404 says that a query is gone. Any other failure ends the record, and so fails the check.

**Test.** `tests/outside/test_promises.py::test_an_error_of_the_server_does_not_pass_for_a_query_that_is_gone`

**Cost.** None.

**Independent check.** Read: both look-ups use it, and only a 404 passes. Stricter than before.
