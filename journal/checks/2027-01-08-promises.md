# An independent check of every promise, 8 January 2027

Someone who wrote none of the checked code held records of clients, and 36 probes, against [the list of promises](../../docs/promise-list.md), by [the method in the manual](../../docs/checks.md).
Every node was its own process. The machine's 32 cores had a load of 30 to 160, and the code changed meanwhile, so each record names its commit.
The two fixes below are the checker's own, and nobody else has reviewed them.

**While one copy of the store survived, no record broke a promise.** No row was false, repeated or silently lacking in any record. Where both copies were lost, the known issues showed.
Three bugs were found outside the records, and are fixed. The last four records, of `9e3f3396`, came after those fixes.

## What was found

| find | how | outcome |
|---|---|---|
| With its store deleted and the log's disk not yet mounted, `serve` started empty. When the disk came back, the real log was set aside as an old copy | a probe | [The check of the store](2027-01-08-store.md) found it too, and fixed it in `a7bf9454` |
| With both copies deleted, or of no bytes, `serve` started empty, with no notice, and with the queries and thresholds of `init` (P3, P5) | a probe | [fixed](../bugs/store/deployment-starts-empty.md) in `e225b8cf` |
| A base sometimes crashed a second after it started (P40) | a test failed in 2 of 34 runs | [fixed](../bugs/api/base-crashes-as-it-starts.md) in `7af1d393`. The cause is inferred |
| The campaign's trial with tables and a rollback shared its seed, and so its folder, with another | reading | each trial has its own folder now. That trial was run, and holds |

## The records

*Copies* means that the store and the log were each deleted, replaced by an old copy and corrupted: while the base ran, just before a kill, as it died, or in a stop of the run.
*Strict* counts the first reports whose naming no outage of the base excuses.

| seed | commit | nodes | harm | windows | strict | broken |
|---|---|---|---|---|---|---|
| 9101 | `1cfb008c` | 30 | copies; all six faults of nodes | 533 | 379 | none |
| 9104 | `1cfb008c` | **900** | 40 queries in a storm; **copies**; the base and relays killed; a partition; nodes wiped and rolled back | 784 | 350 | none |
| 9108 | `426db1ac` | **900** | the same, but for the copies | 607 | 575 | none |
| 9110 | `1b61d66e` and the first fix | 30 | as 9101, under `path`, with sensors that skip 60% of their samples | 622 | 429 | none |
| 9201; 9301; 9401 | `426db1ac`; `6e7b2962`; `9e3f3396` | 36 | copies; nodes; signals; the base; a full disk; resumes; the broker | 812; 751; 709 | 240; 235; 283 | none |
| 9102 | `1cfb008c` | 40 | all of those, wide partitions, and the base wiped and rolled back: 89 outages | 1,187 | 128 | **P4, P11, P13, P14** |
| 9202; 9302; 9402 | as 9201 | 30 | nodes; wide partitions; the base wiped and rolled back | 1,565; 1,007; 2,647 | 815; 405; 424 | **P4, P11, P13, P14** |
| 9105; 9203; 9303; 9403 | `1cfb008c`, then as 9201 | 24 | `serve` and `emulate`: the base killed, stopped and frozen; copies; the gateway crashed, and killed with its nodes; users; a backup restored in another folder | 612; 781; 906; 625 | 77; 121; 118; 56 | **P4, P13**, for the restore |
| 9106 | `75738d33` | 20 | `serve` on the wall clock: the gateway down for 100 s, then the base and the emulator killed | 20 | | none |
| 46; 9146 | as 9110; `1cfb008c` | 150 | `tests/outside`: the campaign's trial with tables and a rollback | 1,251; 1,192 | 995; 879 | none. Its checker allows for lost reports: 153; 136 |
| 9109 | as 9110 | 150 | `python -m tests.outside --lost-copies 12` | 709 | 326 | none |
| 9204; 9304; 9404 | as 9201 | 80 | `tests/outside` with summaries, tables and 12 lost copies | 1,221; 1,205; 1,219 | 512; 653; 652 | none |

- **P4, P11, P13 and P14, [known](../../docs/known-issues.md#data).** In 9102, 824 published reports could not be read back, 365 first reports came again, 66 of those were late or named a node that had a route, and 53 complete windows ended with other rows, as incomplete.
  The checker takes a breach for known only if a wipe, a rollback or a restore that the recorder itself asked for explains it. They were told by that trigger, and not traced one by one.
  No window was complete twice with different rows, and every owed window reached a client.
- **At 900 nodes** 9104 named sources as `late` 5,661 times. No first report that could be judged strictly did so, but the base was killed or stopped so often that over half could not be. 9108 named nobody as `late`.
  Neither has the wide damage that makes [large trials late](../../docs/known-issues.md#lateness).
- **On the wall clock,** the five windows that the gateway's outage touched were reported 5 to 58 s after their end, naming every source, and were whole within seconds of its return.

**The probes** all hold since the fixes: a table's types (6), users (3), backups and restores (9), a second base on one folder, the log on a second disk and copies that take no writes (6), foreign, newer, edited and lost stores (7),
an import with decimal commas and summer time (2), and a run of `26dd028` that was killed and resumed by this release (2). Its 65 reports and 2,814 rows were unchanged, and `verify` passed it.

**Seen, and left.** A running base whose log's folder vanishes makes the folder and the log again, on whatever disk is there, and says only that it rebuilt the log. Its systemd unit does not wait for the log's disk to be mounted.

## What the second checker was taught

It was changed from the documents alone. Each new rule was shown to fail on a doctored copy of 9101, and all 11 were noticed.

| rule | doctored by | noticed as |
|---|---|---|
| a summary is exact but for its `gaps`, whose nodes are named | widening a gap over readings that were counted; leaving its node out of `missing` | P9 |
| a short outage takes only a short span | excluding a rebooted gauge whole, with rows to match | P16 |
| a table applies to every window that ends two minutes later | stating the window after; dating each load four minutes earlier | P23 |
| replace starts nothing, and heeds `If-Match` | accepting one of a paused query; accepting a stale version; showing the query as running after it | P58, P20 |
| the loss of one copy excuses nothing | dropping a report from before it; listing a rollback that nobody asked for | P4, P53 |
| a wipe strikes both copies | listing one that took no report | P54 |

**False alarms.** Each was traced to the checker or a probe, which was then corrected. Nobody else has reviewed those corrections.

| alarm | cause |
|---|---|
| P30, 12 files of 9105 | a deployment has a calendar, so its rows gain `_utc` columns |
| P4, P28 and P32 in 9105 | a deployment goes on reporting after it has been read back |
| P14, 26 reports of 9105, up to two minutes late | an emulated clock comes from the gateway, so the base's time stood for 106 s while that was down and dialled again. The checker now takes that for a pause, and 9106 was made to judge it on the wall clock |
| P54, 11 reports of 9203 | they were published while the backup was being taken, and were rightly in it |
| P58 in 9201: a stale version got 200 | the text sent was the one in force, which must pass for a repeat (P21) |
| P57 in 9303: users got 401 | a restore had just been changed to bring back no users |
| P54 in a probe: a change was confirmed with the log's folder renamed | the open log was still whole. The probe now stops the writes instead |
| P64 in a probe: a refused start changed the store's bytes | no document says otherwise |

## Not checked

- **Promises:** P18 (a log that wraps), P26 (a query that fails), P33 and P35 (admission and the season), P36, P38 (several machines), P39, P47 and P52 (the frames), P44 but for one run of `verify`, P49 but for the probes of P59 and P60, and P63.
- **Faults:** a power cut or a failing `fsync`; a real second disk; a cut or noisy wire, a serial port and HTTPS; a wrong clock; a wipe of the base, or `serve`, at 900 nodes.
- **Shapes:** windows of over six minutes, so neither a threshold lowered over hours nor a long pane; strategies other than `auto` and `path`; an upgrade from `fc189c9`; the listed logger formats; the console.
- **On a deployment** the emulator keeps no records. The saved readings were taken to be the scenario's, less those of nodes that were down, so P17 was not tested there. Round the emulator's kill they were taken from the base's own answer.

The two fixes that this check made, `e225b8cf` and `7af1d393`, were afterwards read by another, who found nothing to change.

## After the last fix, at `f0bb0062`

Four fresh records, by the same recorders and checkers, while the whole suite ran beside them. Only [a button of the console](../bugs/api/submit-becomes-discard.md) has changed since.

| seed | nodes | befell the base | windows | rows | broken |
|---|---|---|---|---|---|
| 9771 | 36 | 6 single copies lost, kills, a full disk, resumes | 899 | 37,457 | none |
| 9774 | 80 | 12 single copies lost, with changing tables | 1,191 | 150,439 | none |
| 9773 | 24 | a deployment: 6 single copies lost, and a backup restored | 837 | 31,667 | P4 and P13, for what came after the backup |
| 9772 | 30 | 5 rollbacks and 3 wipes of both copies | 1,313 | 1,632,996 | P4, P11, P13 and P14 |

No row was false, repeated or silently lacking. The check of 9772 outran its 60 s, and the same record was checked again with more time. Its breaches were recognised by their trigger, but for one.
The last window of a query, 1,120 to 1,140 s, never came: the query was dropped at 1,143 s, and the base was wiped at 1,172 s, before it had reported that window. The contract allows this, and so does
docs/emulator.md, and the code is that of `26dd028`. It was not among the known issues, and is now `wipe-ends-a-dropped-query`. It was traced from the record, and not reproduced.
