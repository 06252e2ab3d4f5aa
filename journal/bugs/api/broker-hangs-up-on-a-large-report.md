# A broker's refusal of a large report was logged only as a disconnection

**How it showed.** The log had `mqtt connected` and `mqtt disconnected` every second, and named no report. Nothing was lost, but all later reports waited.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only a refusal in an acknowledgement was logged as one.

**Fix.** From the second time that a broker accepts a connection and hangs up on the same report, `mqtt refused` names the report and its size.

**Test.** `tests/serve/test_mqtt.py::test_a_report_that_is_too_large_for_the_broker_is_logged_as_refused_and_waits`

**Cost.** A link that breaks twice during one report is logged in the same way.

**Tried and failed.** Going by the broker's announced limit or its reason. With `message_size_limit`, mosquitto announces none, and the client sees only a protocol error.
