# A client that paused for 5 s found a healthy base unreachable

**How it showed.** Every second call failed, over a link with 100 ms of delay.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The server closed an idle connection after 5 s, and the client used one for the same 5 s, so a request crossed the closing.

**Fix.** The server keeps it for 620 s, which is also longer than the usual proxies do.

**Test.** `tests/serve/test_guards_and_handlers.py::test_the_server_keeps_an_idle_connection_for_longer_than_a_client_would_use_it`

**Cost.** Idle connections hold their files for longer, within their role's share.

**Tried and failed.** Nothing.
