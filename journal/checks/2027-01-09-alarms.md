# Alarms, receivers and the console on real processes

These were run by the author of the fixes, so they are not independent.

## Floods through failovers and revisions

At `dd23dd04`: three bases under `standby local` on the wall clock, for 35 windows of 30 s. The active base was killed eight times and frozen twice. Three of four gauges were cut off for 6 to 8 minutes, which gave 30 revisions.
The receivers were a real Alertmanager with its default route, an SMTP server, Mosquitto, a webhook, and a webhook for severe alarms only. Digests kept their default of 60 s.

| place | its windows in the end | what was hidden | paged by Alertmanager |
|---|---|---|---|
| two gauges, one cut off | `.eee.....eee...` | the calm after an acknowledged flood | extreme, extreme |
| one gauge, cut off throughout | `...wwee....ss..` | both floods | warning, extreme, severe |
| one gauge, cut off in alarm | `.sss.........sssssss.` | the calm, and the second flood's start | severe, severe |

Each receiver was told of all six floods at their worst. With repeats dropped, the webhook and the broker had exactly the history of 19 events. No alert fired at the end, 473 s after the last escalation, in spite of further failovers.

## The console, in Chromium

- **Failovers.** A named operator's page stayed open through all ten, and acknowledged after the first. Its list agreed with the API at each of six looks.
- **Restarts, HTTPS and named users.** An operator's page and a viewer's came through one SIGTERM and two SIGKILLs of `meshjoin serve`, the last after a reload. The operator's said within about a second that what it showed was old.
  After each restart the alarm escalated, the operator acknowledged it, and the viewer saw that under the operator's name. The viewer could not act.

Each of the 13 faults that were found in the console at `a52fd728` has a test in a browser. The first is in `tests/serve/test_console_acts.py`, and the others are in `test_console_freshness.py`.

| fault | its test's name has |
|---|---|
| an eased alarm turns severe again | `answered_when_it_had_eased` |
| a stale page acknowledges | `turned_severe_unseen` |
| a search takes other places | `finds_only_what_it_names` |
| a colleague's change is lost | `changed_unseen`, `replaced_unseen` |
| History contradicts its card | `open_history` |
| the page stays out of date | `lasting_token`, `first_request_fails` |
| one severity never asks again | `one_severity` |
| a phone hides missing nodes | `phones_first_screen` |
| a paused alarm is green | `calm_is_not_proved` |
| a pinned window misses its revision | `pinned_window` |
| a failed fetch's notice stays | `failed_fetch` |
| a plan hangs | `plan_that_hangs` |
| two layers share a name | `no_ascii_letter` |

## The models and the first cases

With `a52fd728`'s code, all 8 seeds of the first model in `test_alarm_model.py` fail an assertion: two for an untold flood, three for a wrong measure and three for a repeated act. For that run, `last_match_ms` stood in for `severity_ms`, which that release lacks.
Of the second model's 8, three fail for an untold flood, and five only because they read another newer field.

All 19 scripts that first showed the bugs of alarms hold at `be733345` with the commit after it.

## After lapses were added

All 19 scripts held at `6178866c`. Soon after it, three bases went through ten kills of the active one, with two gauges cut off for seven minutes. Five floods gave four alarms, as one escalated an open alarm.
Both webhooks, the broker, the mail and a real Alertmanager on its defaults had each alarm at its worst, and the mail named the fifth flood. Alertmanager's page for that fifth was not checked. No alert fired at the end.

[The 28 alerts that had not ended](2027-01-09-more-bugs.md) were most likely in their six minutes' hold, as that checker allows one. A fresh record of three machines had 15 such, each within 358 s of its last raising or escalation. It flagged no event, so those three remain untraced.

## Leads that were left

The last two have since been mended: [the gap](../bugs/alarms/shortened-alarm-loses-a-flood.md), and [the restart](../bugs/alarms/alertmanager-restarts-unnoticed.md).

- A node that has missed a flood of messages may answer with no word of its sensor, which the base takes for a working one. 18 simulated combinations of a fault and a change cleared no `mesh.dead_sensor`.
- If an alarm's window is shortened, the part of the old one that had passed is judged by neither text. The manual says which windows a replaced text counts for. Nothing was tried.
- If Alertmanager restarts unnoticed late in an alert's six minutes, a `group_wait` far above the default can outlast the rest. This was only read.
