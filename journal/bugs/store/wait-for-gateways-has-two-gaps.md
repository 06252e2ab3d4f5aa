# The wait for gateways passed over an added one, and let an old shelving win

**How it showed.** A restored base reported by the old fleet, though a gateway that had been added since dialled 3 s after the first. And after a restart, a shelving that had been given up on took effect after a later acknowledgement.

**Found by.** An independent check of [that wait](snapshot-reports-by-the-old-fleet.md).

**Cause.** The wait ended once all the gateways in the old store had shown their deposits. The shelving waited for a gateway, and acts on alarms are not kept in order.

**Fix.** A store that is known to be old waits the whole 6 s. An act on an alarm never waits, and is refused at once. After a snapshot, an added gateway is still not waited for.

**Test.** In `tests/service/test_unvouched_start.py`: `test_a_base_that_knows_of_its_loss_waits_however_late_the_gateway_comes`, and the last.

**Cost.** 6 s after a restore.
