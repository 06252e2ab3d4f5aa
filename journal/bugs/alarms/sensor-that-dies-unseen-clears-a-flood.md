# A sensor that died while its node was cut off gave the all-clear

**How it showed.** The node returned, its totals were complete and low, and the alarm cleared.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [The fix for a stopped sensor](stopped-sensor-clears-a-total.md) went by `mesh.dead_sensor`. That is raised after the windows are judged, and is dated when the base heard of it. Subtotals, digests and bands did not show the minutes with no reading.

**Fix.** [Lapses](../../decisions/lapses.md) now come with those, and the keeper goes by the ledger.

**Test.** `tests/stories/test_lapses.py`, of which 29 of 33 cases failed before.

**Cost.** A few bytes on the air for each lapse.
