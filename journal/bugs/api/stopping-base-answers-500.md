# A stopping base answered 500

**How it showed.** In about one stop of four, to clients that polled `/metrics`.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Requests were still passed on after the event loop that takes them had closed. A read whose call to the base's process was cut off got 500 too, or a 503 with no `Retry-After`.

**Fix.** All three get 503 with `Retry-After`, so clients and standbys try another base.

**Test.** `tests/serve/test_guards_and_handlers.py::test_a_request_that_reaches_a_base_as_it_stops_is_turned_away`

**Cost.** None.

**Tried and failed.** Nothing.
