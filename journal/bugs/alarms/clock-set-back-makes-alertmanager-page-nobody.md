# With the machine's clock set back, Alertmanager paged nobody

**How it showed.** Alerts were sent with an end that had passed. Alertmanager answered 200, and the receiver showed as well.

**Found by.** An independent check, on real processes.

**Cause.** Their times came from the base's machine, and Alertmanager judges them by its own.

**Fix.** An empty request goes first, and the `Date` of its answer gives the time. The base's own clock would not do, since Alertmanager's may be the wrong one.

**Test.** `tests/serve/test_callouts.py`: `test_alerts_fire_and_end_however_wrong_the_machines_clock_is`.

**Cost.** One more request for each delivery.
