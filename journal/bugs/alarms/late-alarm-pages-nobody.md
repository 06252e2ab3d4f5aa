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

Three ways out were considered later, and none was built:

| way | why not |
|---|---|
| Date the alert's start back, so that its group is looked at at once | That works only for a group that has never been looked at. An alarm that joins a group still waits for `group_interval` |
| End the alarm's alert on time, and fire another that says that it is over | Under the same `alertname` it is the same breach. Under another, routes and silences miss it. And whoever was paged already is paged again |
| Hold it only for the waits in Alertmanager's own configuration | It shortens the breach where the waits are short, and does not end it |

[An independent check](../../checks/2027-01-10-fixes-to-receivers.md) looked for a fix on a real Alertmanager, and agrees that no sender has one.
