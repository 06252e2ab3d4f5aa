# Through Alertmanager on its defaults, a late alarm paged nobody

**How it showed.** It was raised and cleared within seconds, inside `group_wait`.

**Found by.** An independent check, on real processes.

**Cause.** An alert ended with its alarm. Alertmanager looks at a group after 30 s, and then every 5 minutes.

**Fix.** A second durable cursor, `paged`, follows deliveries by 6 minutes, and no alert ends before that has passed it. It holds for short live alarms too.

**Test.** `tests/serve/test_callouts.py`: `test_a_late_alarm_fires_for_longer_than_alertmanager_may_wait`.

**Cost.** A short alarm's alert ends up to 6 minutes late, and a restart or a failed delivery begins that time anew.

**Tried and failed.** Nothing.

## What is left

P82 says that an alert never fires after its alarm has ended, and this breaks it: `brief-alarm-fires-on`. The code before this fix kept P82, and broke P81, that people are told.
No sender can keep both with Alertmanager's defaults. An alarm that is over when Alertmanager first looks at its group is either still firing, against P82, or is dropped unsent, against P81. To page nobody of a flood is the worse.
