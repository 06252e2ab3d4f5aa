# HTTPS cut a slow reader off

**How it showed.** A page of rows that took over 35 s to arrive was cut short at every try.

**Found by.** An independent check of the clients and connectors.

**Cause.** The server closes a connection once its answer is in the buffer and it seems idle. With TLS, asyncio drops what is left 30 s after a close.

**Fix.** That limit is a day. The pool still closes whoever crowds others out.

**Test.** `tests/serve/test_guards_and_handlers.py::test_a_slow_reader_gets_its_whole_answer_over_tls`

**Cost.** A closing connection may keep its place in the pool for longer.

**Tried and failed.** Nothing.
