# A restored base did not wait for a gateway that was added after the backup

**How it showed.** Only the added gateway had a new gauge, and it connected 3 s after the old one. Three windows came complete without that gauge.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** The wait ended once all the gateways in the doubted store had spoken.

**Fix.** A store that is known to be old waits the whole 6 s after the first gateway. After a snapshot the base does not know that, so an added gateway is still not waited for: that is left under `returned-change-waits-for-a-later`. To wait at every start would cost each restart 6 s of its deadline.

**Test.** `test_a_base_that_knows_of_its_loss_waits_some_seconds_for_a_gateway_that_it_has_never_heard_of`. Two tests that expected reports as soon as the first gateway had spoken now expect them 6 s later.

**Cost.** 6 s after a restore.
