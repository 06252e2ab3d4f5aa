# Losses of the base's disk

An independent check of [the gateways' journal](../decisions/journal-at-the-gateways.md) and [epochs](../decisions/epochs.md). It found ten bugs. Eight are mended, and two are known issues. The fix of bug 10, `e117b0fe`, came after the last record, and has only its test.

## The method

Each record is of a deployment of ten nodes and one to three gateways: real processes, the wall clock and default settings.

- Eight writers change queries, tables, rules, receivers, layers, users and the fleet. Removed users keep trying to.
- Eleven readers follow: three streams, three pollers, `Client.watch` twice, `Client.reports`, MQTT, and a poller that knows only the manual of `cdc81c10`. Some sleep through whole losses.
- The base is killed in mid-change, and comes back on any of the last four backups or snapshots, or empty. With that are drawn: wires cut before or after, a stale gateway that shows first, a power cut of the mesh, a second loss within seconds, and partitions or crashes of nodes. In between, the base is killed or paused, and gateways are wiped or have their journals damaged.
- After each, the gateways are given time, and every value is held against the last one that was confirmed as saved. Every reader's rows are held against DuckDB over the saved readings.

The checker imports nothing of meshjoin. It noticed each of seven ways of doctoring a record.

| at | records | losses | changes saved | not saved | tries by removed users | reports read | broken |
|---|---|---|---|---|---|---|---|
| `a8ccd438` | 3 | 25 | 2,291 | 362 | 10,462 | 7,525 | bugs 1 to 3 |
| `689af219`, one of them upgraded from `cdc81c10` under load | 2 | 14 | 1,167 | 164 | 4,115 | 2,202 | bug 9 |
| `37c63e89`: three bases, five faults of one machine, then the loss of all three | 1 | 9 | 741 | 102 | 3,624 | 3,286 | bug 9 |
| `d4e55b4b` | 2 | 16 | 1,253 | 193 | 6,016 | 4,466 | bugs 9 and 10 |
| `1b488543`, which differs only in a refusal of thresholds | 2 | 8 | 989 | 82 | 4,707 | 1,494 | none |

Saved changes were *listed and not put back*, as the manual allows, whenever the writers changed the catalog on a returned snapshot before the newest journal came. With such busy writers that is common when wires are cut: in the last two records, 4 of the 8 losses, and 42 values. One of those was an empty start at which a stale gateway came first.

## What it found

| | bug | shown by | now |
|---|---|---|---|
| 1 | After three restores, four removed users were back for good, with every gateway whole. A made-up tombstone bore the stamp of the user's addition | a record | mended |
| 2 | On a snapshot from before any node was heard, a removed user loaded a table | a record | mended |
| 3 | On an old store with the wires cut, a removal that changed no row was answered as saved, and then undone | a record | mended |
| 4 | A quiet snapshot began no epoch, so MQTT had windows twice. The gateways' receipt was up to ten minutes old | a story | mended: it is up to five seconds old |
| 5 | After `--start-empty`, a blank gateway that came first had all saved queries and tables set aside | a story | mended |
| 6 | An upgrade with node 0 down locked the users out, and node 0 cannot be retired | a story | mended |
| 7 | A journal with a record left out opened as genuine | reading | mended: its contents must match its stamps |
| 8 | A retired gateway vouches for a removed user | a story | `old-fleet-vouches-for-a-user` |
| 9 | A copy from an abandoned history sets all later changes of the catalog aside | records | `abandoned-copy-sets-changes-aside` |
| 10 | A second loss takes the list of those | a record | mended since: the journal keeps that list |

Two notices also advised the owner to repeat changes, which would have set the saved ones aside. They are reworded.

The sealing uses its library rightly: HKDF, AES-GCM with random 96-bit nonces, and heads and records kept apart. No look at a gateway's flash showed a token, an address or a text.

## What is open

- **Bug 10** has been mended, but not recorded again. What was set aside was written only to the base's disk, and the journals were then written over. In one record, a second loss came within ten seconds. Fourteen values went back with no notice, and later windows used the older table.
- With bug 9, the abandoned copy's own changes return, and no notice names them.
- A model of three gateways and chains of restores, on the real stamps, held in 20,000 draws. With `MOST_REMOVED` at 1, 22 failed. So a gateway that stays away in an abandoned history through 200 removals may revive one. That has no test.
- A program that takes every event of the stream for a report fails on an epoch, as the changelog says. The released `Client.watch` goes on, and sees `follows` go back.

## The changed tests

The product was broken on purpose in 22 ways, and the tests of that part were run. They caught 18: among them a change called saved too soon, too few witnesses, an ignored late journal, a missing event for each kind of reader, and a time that is one window out.
They missed an unsaved rule or fleet called saved, and a receipt or a late journal that begins no epoch. `tests/service/changes/test_told.py` catches those four. The drill was not run against them.

- Two deleted tests of the fleet held that a change which alters no row still overrules a lost one. They had no replacement, and bug 3 is what they guarded against.
- The swarm's readers excuse any window up to an announced time. So it is the verifier that holds that time, and it does so both ways.
- The other deleted tests were of withdrawn promises, which [the list](../../docs/promise-list.md#withdrawn) names. That was judged by the changed tests' differences, and by the deleted ones' names.

## The nine limits

| limit | its proof |
|---|---|
| `log-wraps`, `store-grows`, `rollback-that-no-gateway-saw`, `memory-snapshot-keeps-its-vote` | holds |
| `removed-user-acts-before-a-gateway`, `old-change-undoes-a-later` | holds, given that a duty officer must work with the wires cut, and that a change needs no ticket |
| `latent-damage` | shows that the row is lost, and not that the base must refuse to start. Reworded |
| [`port-can-be-taken`](../bugs/api/port-can-be-taken.md), [`upgraded-summary-stays-incomplete`](../bugs/answers/upgraded-summary-stays-incomplete.md) | does not hold. They are known issues again |

## The verdicts

At `d4e55b4b` and `1b488543`, with standbys and the upgrade as of the commits above:

| result | promises |
|---|---|
| broken, by a known issue | P98 and P149 (bug 9, and P23 through bug 10 until that was mended), P150 (bug 8) |
| held | P6 to P9, P13, P27 to P29, P31, P55, P115, P151 |
| only a part was checked, and held | P3, P20, P40, P56, P57, P61, P62, P70, P72, P77, P96, P148, P152, P153 |

**Not reached:** deadlines, as the machine was overloaded; what alarms' receivers were told; exports, the console and questions; a gateway that is added, full or on a serial line; a second disk; logs that have wrapped; a run's wipe. The emulator cannot cut node 0's wire alone, so that gateway was switched off.
