# Frequent takeovers keep ended alerts firing (open)

**How it showed.** In six records, alerts of ended alarms fired for over 20 minutes.

**Found by.** An independent check of the fixes.

**Cause.** The six minutes for which an alert must fire are timed in memory, and begin anew with each base.

**Fix.** None was tried. The time of the first delivery could be stored with the receiver's cursor.

**Test.** `tests/serve/test_callouts.py`, expected to fail.

**Cost.** None.
