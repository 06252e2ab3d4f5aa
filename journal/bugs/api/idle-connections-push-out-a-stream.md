# Idle connections pushed out a stream

**How it showed.** It was cut after 255 polls, each of which had left its connection open.

**Found by.** An independent check of the fix that caused it.

**Cause.** A full share closed the connection with the oldest request, which is a stream's. [Idle ones now last longer](idle-client-finds-healthy-base-unreachable.md), and so could fill it.

**Fix.** Idle connections go first.

**Test.** `tests/serve/test_guards_and_handlers.py::test_idle_connections_make_room_before_a_stream_does`

**Cost.** None.

**Tried and failed.** Nothing.
