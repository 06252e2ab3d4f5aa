# A new season dropped the windows under way

**How it showed.** An operator set `commissioned` to the present, and restarted the base. The windows that began before the new warm-up's end, and had no report yet, never came.

**Found by.** An independent tester of the operator's tools.

**Cause.** Windows are owed from the end of the warm-up, and each start worked that out from `commissioned`.

**Fix.** The store keeps the end of the first warm-up. Once that has passed, windows are owed from it whatever the file says.

**Test.** `tests/service/test_new_season.py`

**Cost.** One row of the store. An older store gets it at its first start, so the date should not be edited in the same stop as the upgrade.

**Tried and failed.** To keep `warmup_ms` itself passed the test. But the survey's length and the batteries' forecast are worked out from that too, and belong to the new season.
