# A fifth set of independent checks

Each was by someone who had not written the code, on the real programs as separate processes. They have not run dry.

| code | part | new bugs | of those, caused by a fix |
|---|---|---|---|
| `74134a38` | the core; clients and connectors; the operator's tools | 3; 9; 2 | |
| `887144f5` | the fixes to stores; to alarms; to SQL, upgrades and imports | 5; 7; 7 | 3; 3; 3 |
| `a9e25fc3` | the fixes of those | 8 | 2 |

Of the 41, false all-clears were the commonest, and each fix of one left others beside it. Every bug has its entry, and those that are open are [known issues](../../docs/known-issues.md).
The fixes after `a9e25fc3` have had only their finders' scripts, and the last record in [checks.md](../../docs/checks.md).

## What held at `74134a38`

| record | size |
|---|---|
| 900 nodes, five faults | 687 windows, 123,254 rows |
| 50 and 36 nodes, 174 outages | 2,506 windows, 10.5 million rows, 185 questions |
| 41 deployments, with changes of text, table and fleet, restores, upgrades and full disks | over 35,000 reports, with no wrong row |
| three bases, with old and empty disks, kills and pauses | 88 rounds, 3,199 confirmed changes, no stale read |
| kills in upgrades, restores and moves of the log | 191 points |
| receivers, under 40 faults of the base | all 294 floods were told |

The machine had twice as much work as cores, so deadlines were hardly judged.

## At the end

At `b9f5ee35` the referee passed `tarrow` and `totals-chaos` with the new seed 3141, at 579 and 259 days. Of the release's 37 cases of alarms and formats, 36 held, and [one showed a late alarm](../bugs/alarms/jitter-puts-off-a-lost-gateway.md).
The other 51 were not run again. That last fix came after the last record.

In that record `verify` called reports of two deployments late. The ten findings that were read, of 178, were of a node with no route in the fleet, and of windows that came again after a snapshot.
Both have since been reproduced, and have tests: [the route](../bugs/lateness/unadded-relay-is-no-route.md) and [the snapshot](../bugs/verify/verify-blames-a-snapshot.md). So has the lead that [an upgraded join names strangers](../bugs/answers/upgraded-join-names-strangers.md).
One load of a table had no answer in 60 s on starved cores, which did not repeat.

## Costs

`meshjoin simulate` ran at each pair of commits in turn, three times each, on an idle machine. The three scenarios ran side by side. The fixes were timed only together.

| scenario | before, median and range | after |
|---|---|---|
| **`89b633a7` to `1984e9d3`** | | |
| `--preset small --seed 91` | 10.0 s (8.5 to 10.7) | 8.8 s (8.6 to 9.9) |
| the same for two hours, seed 92, with ten nodes cut off | 46.6 s (44.1 to 47.0) | 44.4 s (43.2 to 45.9) |
| `--preset storm --seed 93 --gateways 4 --faults 12`, 900 nodes for 600 s | 79.9 s (79.6 to 81.4) | **86.7 s** (86.0 to 88.5) |
| **`74134a38` to `a9e25fc3`** | | |
| `--preset small --seed 94` | 9.7 s (8.6 to 10.9) | 8.7 s (8.4 to 9.7) |
| `--preset demo --nodes 250 --seed 95`, with alarms, jitter and skips | 36.3 s (34.9 to 40.6) | 31.4 s (31.1 to 38.7) |
| the storm again, seed 96 | 72.7 s (72.5 to 78.2) | 70.0 s (68.0 to 72.6) |

So the earlier fixes cost 8% with several gateways under faults. Which of them did so was not traced.

At `ead8413a` the README's first three cases were measured again, on the same three seeds. Dry weather and a storm cell still give 638 and 562 days. With ragged sensors, 376 have become 371.
The referee's `totals-chaos`, with seed 2709, fell from 292 days at `5c3aa837` to 277.
`bench scale` kept every promise at 900, 3,000 and 10,000 nodes, at `f282e66d`.

## Changed tests

A review of every changed test and checker, from `9981ec86` to `ead8413a`, found two faults, which are mended. The model of alarms excused a millisecond of jitter for ever, and two new tests leant on the machine's speed.
It judged seven changes weaker but right, since the old test was wrong. Those are the checker of dead sensors, three excuses of `verify`, two tests' timing after a restore or a wipe, and the demo's map.
One deleted case, of a watch that lags when a run ends, [got its successor later](../bugs/api/watch-hung-up-on-its-reports.md). The model still excuses a wet sensor that always skips.

## Leads, with no test

Two more were true, and are mended: [a restore lacked the old release's audit lines](../bugs/store/upgrade-leaves-the-audit-in-its-file.md), and [events named reports by their old numbers](../bugs/store/events-name-old-numbers.md).

- Hard seed 9500046 has 65 late window ends, and was not traced. The model of alarms faults seed 9500112, since it does not know a window that is wholly NULL.
- A standby that stayed `absent` for 120 s under load was not seen again.
