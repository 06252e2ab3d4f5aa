# A restart of Alertmanager left a brief alarm too little time to page

**How it showed.** It restarted five minutes into an alert's six, and no delivery failed. The alert then fired for 60 s, which is less than a `group_wait` that the manual allows.

**Found by.** The author of the earlier fixes, by reading. A test with a real Alertmanager showed it.

**Cause.** Only a failed delivery began the time anew.

**Fix.** With each repeat, and before it ends any alert, the base reads when Alertmanager started from `/api/v2/status`. A later start than the stored one begins the time anew. An address that does not say is treated as before.

**Test.** `tests/serve/test_callouts.py`: `test_a_restart_of_alertmanager_between_two_deliveries_begins_the_time_anew`.

**Cost.** One more request every 30 s.
