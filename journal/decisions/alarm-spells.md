# Every match that counts belongs to an alarm that is as severe

**The problem.** Independent checks showed nineteen bugs in the alarms. The worst came from judging each report by what had happened so far: a late flood was told at its first window's severity, or not at all.
[The first design](alarms.md) claimed not to depend on order. That held for whether an alarm came, and not for how severe it was, or how many there were.

## A worse window of a flood whose alarm has cleared

These were weighed on paper. Only the last was built.

| option | |
|---|---|
| keep a late alarm open until its windows have all been revised | some never are, and quiet windows must clear it |
| raise another alarm | one flood gives up to four, by the order of its revisions |
| escalate the cleared alarm, which stays cleared | chosen. One alarm, told at once, at its worst |

An old flood at a place with an open alarm could have had its own, raised and cleared in one commit. But its all-clear would name a place that is still in flood. So the open one escalates.

Each finding keeps the alarm that each match was given to. A match beside such a one needs no search. Unknown windows between two matches are marked, and only when one of those turns quiet is a spell looked at for a split.

## Alertmanager

To hold only late alarms would miss a short live one that joins a group between two looks. To hold for `group_wait` alone is right only if the group is new, which the base cannot know. So every alert gets 6 minutes of the mesh's time, and at least 35 s of real time.
Alertmanager's API page and its `Alert.Merge` were read for this. The texts of SMTP, CAP and MQTT were not read again.

## Checks

`tests/serve/test_alarm_model.py` runs 150 seeded steps of reports, revisions, rules, acts, receivers, failures and restarts against a model of the manual. CI has 8 seeds, and all fail at `a52fd728`: two for an untold flood, three for a wrong measure, and three for a repeated act.
Seeds 0 to 59 found [one bug](../bugs/alarms/ended-alarm-hides-a-new-flood.md) in this design, and two mistakes in the model: it forbade the refusal of a repeat, and counted quiet edges into a spell.

**Cost.** An `escalated` event can follow `cleared`, and a short alarm's alert ends up to 6 minutes late. The time to judge a window has not been measured again.
