# Whoever took a stopped run's port could make an open console load a sign-in page

**How it showed.** The console reloaded on any 401, so the page came from whoever had the port.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A 401 was taken for proof that the run had been resumed.

**Fix.** The console shows the loss of contact, and points to the address that a resumed run prints. It does not show
its own form either, which would send a lasting token to the same port. Someone who reloads by hand still gets whatever
is served there.

**Test.** `tests/serve/test_access.py::test_whoever_takes_the_port_gets_no_page_loaded_and_no_token_asked_for`

**Cost.** After a resumption the operator must open the address, or reload.

**Tried and failed.** Nothing.
