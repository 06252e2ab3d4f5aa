# One of several bases, restored with its own old log, did not wait for a gateway

**How it showed.** A gauge was added after that machine had died. Restored alone, it called the windows since then complete without that gauge.

**Found by.** An independent check of the operator's tools.

**Cause.** The log displaced the restored store, and with it the mark that makes a base wait. The file which says that the others may have outlived that log counted only for the users.

**Fix.** It counts for the fleet too.

**Test.** `tests/service/test_unvouched_start.py::test_a_base_that_knows_of_its_loss_waits_however_late_the_gateway_comes`

**Cost.** No reports until a gateway connects.
