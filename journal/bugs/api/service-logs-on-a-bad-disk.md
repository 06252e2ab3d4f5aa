# A torn line spoils the next audit record, and a full disk floods the terminal

**How it showed.** After a power cut that tore the audit log's last line, the next record was joined to it, and could not be parsed. On a full disk, each line of the service's log printed a traceback.

**Found by.** An independent tester of the operator's tools, by reading the code.

**Cause.** The audit log took its file to end with a whole line. Python's logging prints every error of a handler.

**Fix.** A record that follows a torn line begins with a new line, and the torn one is kept as it is. The service's log keeps quiet about a lack of room, which the run announces once.

**Test.** `tests/serve/test_bad_news.py::test_a_line_that_a_power_cut_has_torn_does_not_spoil_the_next` and `test_a_log_that_has_no_room_prints_no_tracebacks`

**Cost.** None.

**Tried and failed.** Nothing.
