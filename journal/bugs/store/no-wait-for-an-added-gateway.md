# A restored base does not wait for a gateway that was added after the backup (open)

**How it showed.** Only the added gateway had a new gauge, and it connected 3 s after the old one. Three windows came complete without that gauge.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** The wait ends once all the gateways in the doubted store have spoken.

**Fix.** None was tried. A store that is known to be old should wait the whole 6 s. It is listed under `returned-change-waits-for-a-later`.

**Test.** `tests/service/test_unvouched_start.py`, expected to fail.

**Cost.** None.
