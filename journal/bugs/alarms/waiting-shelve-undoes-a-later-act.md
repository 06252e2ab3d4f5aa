# A shelving that waited for the gateways overruled a later act

**How it showed.** After a restart, a user gave up on a shelving and acknowledged the alarm. Once the gateway connected, it was shelved.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** Since `add5a1c2` a user's change waits for the gateways, with its ticket already taken. An acknowledgement does not wait, and `Reception._change` keeps no order among acts on alarms.

**Fix.** An act on an alarm never waits: it is refused at once, with the reason.

**Test.** `test_a_shelving_never_waits_for_a_gateway_since_a_later_act_could_overtake_it`.

**Cost.** In the seconds before a gateway connects, a named user must repeat a shelving.
