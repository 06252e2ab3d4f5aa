# After `--start-empty`, windows were complete without a gauge that had been added

**How it showed.** The gateway came over two minutes after the start. The windows until then were revised to `complete` with two gauges of three.

**Found by.** An independent check of the operator's tools.

**Cause.** Only a restore from a backup made the base wait for the fleet. An empty store knows just as well that it has lost it.

**Fix.** It waits in the same way.

**Test.** `tests/service/test_unvouched_start.py::test_a_base_that_knows_of_its_loss_waits_however_late_the_gateway_comes`

**Cost.** No reports until a gateway connects.
