# Reports that still waited for the MQTT broker at a run's end were never sent

**How it showed.** With the broker away, the run ended with exit code 0, and a finished run could not be resumed.

**Found by.** The audit of `fc189c9`.

**Cause.** The publisher lives in the base's process, which ends with the run.

**Fix.** The command itself sends what is left, from the store. If the broker takes nothing for 30 s, it says so and
exits 1. `--resume --mqtt` on the finished run sends the rest. A cursor that cannot be read sends everything again.

**Test.** `tests/serve/test_mqtt.py::test_a_run_that_ends_while_the_broker_is_away_fails_and_can_send_its_reports_later`

**Cost.** A run whose broker is away ends 30 s later.

**Independent check.** A run that was stopped with its broker away, resumed without `--mqtt`, and resumed again with it, delivered all that its store held. But reports that waited for the broker were lost if the store was wiped. That is [mended since](../store/wipe-takes-unread-reports.md). The change to the tests' broker only keeps its port as it was kept before.
