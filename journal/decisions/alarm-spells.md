# Every match that counts belongs to an alarm that is as severe

**Replaced** by [a pure function of verdicts](measured-all-clear.md). What it promises still holds.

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

## A page for each spell

To *belong to an alarm* proved too weak. One alarm can span two floods while the calm between is unknown, and then both belong to it, though people were called once. A patch for open alarms missed cleared ones, and ignored `raise_after`.

| option | |
|---|---|
| extend the patch to cleared alarms | not built. An alarm's first and last match cannot say which of three floods have been told |
| a table of spells, with their bounds | not built. It needs a migration, and a spell that is parted must be read anyway, for its worst |
| keep each raising or escalation, a *page*, with the one window that it was about | chosen. A window is in one spell, so a page is. Whenever a spell is made or parted, the same code asks whether it has a page as severe as its matches that count |

A raising is about the alarm's first window, since that is the time which people are given. If a page's row is taken back, the page passes to the match beside it. Otherwise a provisional first row would tell its flood twice.
An old flood that is no worse now escalates the open alarm too. It used to be taken in with no event.
After 120 unknown windows a match pages again. To mark a whole outage of days in one commit was rejected, and to mark only its end could hide a calm behind a hole.

The model now demands a page for each spell, and a second model, of floods behind an outage, forbids needless ones. 11 of their 16 seeds failed before. They found three mistakes in the first form of this:
a live raising marked no unknown windows, a parted spell forgot its own page, and a window passed for told though its page was milder.

The mean time to judge one report, as the median of three alternate runs on an idle machine. The second commit also has [the keys for retyped places](../bugs/alarms/retyped-place-clears-a-live-flood.md), which were not timed apart.

| places in flood | `ae9edbaa`, live | `dd23dd04`, live | `ae9edbaa`, revised | `dd23dd04`, revised |
|---|---|---|---|---|
| 10 | 3.1 ms | 3.9 ms | 1.1 ms | 2.8 ms |
| 900 | 247 ms | 364 ms | 80 ms | 158 ms |

A ninth of the places were unknown in each live window. The longest single report went from 0.9 to 1.4 s.

## Alertmanager

To hold only late alarms would miss a short live one that joins a group between two looks. To hold for `group_wait` alone is right only if the group is new, which the base cannot know. So every alert gets 6 minutes of the mesh's time, and at least 35 s of real time.
The first promise, that an alarm never fires after it has ended, cannot be kept together with the page: a late alarm ends in the commit that raises it, and Alertmanager tells nobody of an alert that it has not seen firing. So only an alarm that ends within 6 minutes of a raising or an escalation is held.
A separate alert for a flood that is over would keep the letter of the promise, but would page a second time for every short flood. It was not built.
Alertmanager's API page and its `Alert.Merge` were read for this. The texts of SMTP, CAP and MQTT were not read again.

## Checks

`tests/serve/test_alarm_model.py` runs 150 seeded steps of reports, revisions, rules, acts, receivers, failures and restarts against a model of the manual. CI has 8 seeds, and all fail at `a52fd728`: two for an untold flood, three for a wrong measure, and three for a repeated act.
Seeds 0 to 59 found [one bug](../bugs/alarms/ended-alarm-hides-a-new-flood.md) in this design, and two mistakes in the model: it forbade the refusal of a repeat, and counted quiet edges into a spell.

**Cost.** An `escalated` event can follow `cleared`, and a short alarm's alert ends up to 6 minutes late.
