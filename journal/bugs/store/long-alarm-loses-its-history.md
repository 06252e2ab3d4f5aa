# An alarm that had lasted longer than `keep_days` lost its history as it ended

**Found by** [the check of the service](../../checks/2027-01-08-together.md). No test had removed an alarm's events.

**Cause.** An event went once it was old and its alarm was no longer open. So within a minute of such an alarm's end, its raising and its acknowledgement were gone.
The CAP feed then gave its all-clear or its `Cancel` with no `references`, so no consumer could tell which alert was over.

**Fix.** An alarm's events go together, once its *last* is old and every receiver has taken it. Keeping only the CAP feed's hour would have mended the feed, but left a history with no beginning.

**Test:** `test_an_alarms_history_stays_whole_until_its_end_is_old`, which fails without the fix.
