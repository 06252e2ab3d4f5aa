# A request under way as the service stopped got a 500 with no reason

**How it showed.** Each open stream also left a traceback in the log. It takes a service that stops in order, as when
one of its parts has failed: the emulator kills the base.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The web server cancels what is still running after a second, and answers for it in its own words.

**Fix.** A service that stops closes its connections first. The client then knows what is true: no answer came, and the
change may or may not have been made.

**Test.**
`tests/serve/test_connections.py::test_a_service_that_stops_gives_no_false_answer_and_ends_its_streams_quietly`

**Cost.** None.

**Independent check.** Its test was repeated with three workers on one busy core, and did not fail.
