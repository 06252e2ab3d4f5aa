# One remote client spoilt everyone's status

**How it showed.** After a client on another machine had asked for `/status`, others got a broken connection, and `meshjoin status` exited with 3 on a healthy base.

**Found by.** An independent check of the clients and connectors.

**Cause.** A shared answer's own list of headers was sent, and compression edits that list. The next client was promised gzip, and sent plain text.

**Fix.** Each client is sent a copy.

**Test.** `tests/serve/test_guards_and_handlers.py::test_an_answer_that_was_compressed_for_one_client_is_whole_for_the_next`

**Cost.** None.

**Tried and failed.** Nothing.
