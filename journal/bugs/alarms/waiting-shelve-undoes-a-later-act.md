# A shelving that waits for the gateways overrules a later act (open)

**How it showed.** After a restart, a user gave up on a shelving and acknowledged the alarm. Once the gateway connected, it was shelved.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** Since `add5a1c2` a user's change waits for the gateways, with its ticket already taken. An acknowledgement does not wait, and `Reception._change` keeps no order among acts on alarms.

**Fix.** None was tried. Either keep their order there, or refuse them at once.

**Test.** `tests/service/test_unvouched_start.py`, expected to fail.

**Cost.** None.
