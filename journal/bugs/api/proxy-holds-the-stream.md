# Behind nginx a watcher got no report, and said that the base was down

**How it showed.** With nginx's defaults, `meshjoin query watch` printed nothing and exited 3 after a minute. A direct watcher got every report.

**Found by.** An independent tester of the clients and connectors.

**Cause.** nginx holds an answer until it has 4 KB of it. The client gave up after 20 s of silence, which threw that away.

**Fix.** The stream has the header `X-Accel-Buffering: no`, and the API's document tells of other proxies.

**Test.** `tests/serve/routes/test_reports.py::test_a_stream_tells_a_proxy_not_to_hold_its_events_back`

**Cost.** None.
