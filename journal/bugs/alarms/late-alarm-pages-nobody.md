# Through Alertmanager on its defaults, a late alarm paged nobody

**How it showed.** It was raised and cleared within seconds, inside `group_wait`.

**Found by.** An independent check, on real processes.

**Cause.** An alert ended with its alarm. Alertmanager looks at a group after 30 s, and then every 5 minutes.

**Fix.** A second durable cursor, `paged`, follows deliveries by 6 minutes, and no alert ends before that has passed it. It holds for short live alarms too.

**Test.** `tests/serve/test_callouts.py`: `test_a_late_alarm_fires_for_longer_than_alertmanager_may_wait`.

**Cost.** A short alarm's alert ends up to 6 minutes late, and a restart or a failed delivery begins that time anew.

**Tried and failed.** Nothing.
