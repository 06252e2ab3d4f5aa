# What a wipe took from the broker was asked for only when its thread ran

**How it showed.** A test on virtual time had been given a wait, as the run's clock could pass minutes before the publisher asked. A fast run could so end with those windows unmade.

**Found by.** A review of the changed tests.

**Cause.** Only the publisher's own thread asked for stand-ins.

**Fix.** The service asks before it answers any request. The wait is gone.

**Test.** `tests/serve/test_mqtt.py`: `test_what_a_wipe_took_from_the_broker_is_asked_for_however_late_its_thread_runs`.

**Cost.** None.
