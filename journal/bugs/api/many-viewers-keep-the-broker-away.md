# Beside a thousand viewers, the base could not reconnect to its broker

**How it showed.** 1,020 viewers held streams while the broker restarted. The base did not reconnect until they left. No report was lost.

**Found by.** An independent tester of the clients.

**Cause.** The MQTT library waits with `select`, which fails for a descriptor above 1,023, and takes that for a lost connection.

**Fix.** The library is given a `select` that uses `poll`. To allow fewer connections would have cut off viewers, and to drive the library by hand would have meant writing its reconnection again.

**Test.** `test_a_base_with_over_a_thousand_connections_open_still_reaches_its_broker` in `tests/serve/test_mqtt.py`.

**Cost.** It leans on how the library's loop is written, and holds for any use of the library in the base's process. The test shows if that changes.

**Tried and failed.** Nothing.
