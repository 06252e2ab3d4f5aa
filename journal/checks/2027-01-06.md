# Independent checks of 6 January 2027, the latest first

[The method](../../docs/checks.md) is in the manual.

## 6 January 2027: a short check of `4dfc2869`, after the last fix

Seven minutes, with the checkers of the check of `9c7601de`, at a load of about 10 to 40. **One record failed, and its breaches were not traced.**

- **The record that showed the late first answer** (seed 1, 24 nodes, speed 40) was made 16 times, 8 at once, with no breach. It had failed once in 25, at a higher load, so this does not prove the fix. The fix's own test passes.
- **Held:** seed 8203 (40 nodes, a cloudburst, faults of nodes and the base, the store survives; 371 first reports judged strictly), and all 54 probes of the API (seed 8210).
- **Broken: seed 8209** (40 nodes, 830 windows, the base wiped and rolled back). Its rows were exact, but it has 45 breaches of order (P13) and 12 late first reports (P14). The 8 late ones that were read are of a window that ended before the wipe, as in [a known issue](../bugs/store/wipe-trusts-what-was-sent.md).
  The 8 breaches of order that were read say "not the owed windows". Three earlier records of this kind had no such breach. It may be the same issue, or new: that was not shown, nor was the seed run without the fix.
- **From reading the fix, not tried:** a query's first window across a restart now waits 9 s less for its sources, so in bad air it may name one that had a route (P14). The first window of a new query or text still has only the short lead.
- **Not finished:** seeds 8201 (every harm) and 8206 (restores by hand) were stopped with no verdict. Nothing else of the full check was repeated, 900 nodes included.

The fix's author then traced all 12 breaches of 8209 that say "not the owed windows". Each is a window that was reported before the wipe and again after it, which is the known issue. The last history lacks no window. The other 33 were not traced.

## 6 January 2027: a check of `9c7601de`

Someone who wrote none of the code held 16 records and 93 probes against [the list of promises](../../docs/promise-list.md). Each record has a new seed and one process for each node.
The checkers were those of the check of `5d9dc3ff`, unchanged, and one more for P13. The machine's 32 cores had a load of up to about 80.

**The check failed, on known issues and on one new, rare breach of P14.** These records and probes show nothing new. The breach came in a repeat of a known bug's script, at 40 times real speed (below).
No row was false, repeated or silently lacking, and no program failed. Where the store survived, no report or confirmed change was lost. All 93 probes passed.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 8101 | 40 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 88 | 2,936 | **P4, P11, P13, P14, P19** |
| 8103 | 40 | auto | as 8101, but the store survives; the run frozen; a cloudburst with jitter | 78 | 1,056 | none |
| 8102 | 60 | auto | `tests/outside` | 25 | 753 | none |
| 8109 | 40 | auto | `tests/outside` with summaries; the base wiped and rolled back | 29 | 1,837 | **P13**. Its checker allows for lost reports: 710 |
| 8104 | 900 | auto | 40 queries in a storm; **the run killed with SIGKILL, and resumed**; relays and the base killed; a partition; nodes wiped and rolled back | 12 | 835 | none |
| 8105 | 24 | auto | writes and syncs fail or hang; no room; the base; resumes; the broker | 22 | 860 | **P24, P40** |
| 8106 | 24 | region | the store restored by hand twice, and deleted; the base killed and full; resumes; the broker | 21 | 1,479 | **P4** |
| 8115 | 24 | auto | the run killed, and its resumptions killed as they start; rollbacks of the store; the broker | 15 | 682 | **P4** |
| 8107 | 24 | path | nodes; two Ray machines on loopback, one frozen, killed and replaced | 20 | 894 | none |
| 8108 | 16 | auto | 4 KB of flash, and a partition of 3,000 s | 2 | 2,608 | **P18** |
| 8116 | 24 | auto | bytes changed in the flash of nodes; the base | 18 | 536 | none |
| 8117 | 24 | auto | nodes; the base; sensors that skip 60% of their samples | 26 | 531 | none |
| 8111; 8112; 8113; 8114 | 24 | centroid; at-base; filter-only; ship-all | nodes; the base | 26 each | 530; 533; 489; 539 | none |

The 14 records other than those of `tests/outside` hold 14,508 reports, 874,813 rows, 546 confirmed changes, 407 questions and 23 resumes. The probes have seed 8110.

- **The two new breaches of the last check are gone.** P13 across a query's texts was judged in all 16 records, in every history that a store held: of 13,792 first reports, with 332 changes of text, none came after one of a window that ends later. For P48, no log held a token that was put in a path, a parameter or a body.
- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** In three records 2,711 published reports could not be read back. In 8101, 79 complete windows ended with other rows, each naming a source whose flash was lost too, and 8 answers to questions changed. These were told by their trigger, and not traced one by one.
- **P13 and P14, [known](../bugs/store/wipe-trusts-what-was-sent.md).** In 8101, 1,876 first reports came a second time after a wipe or a rollback, and 1,137 were past their deadline. In 8109, 22 came twice. In 8106 and 8115, 671 came again after a restore or a rollback, which the checker allows. No owed window failed to reach a client.
- **P24 and P40, [known](../bugs/store/write-over-is-not-synced.md).** With the failing disk, 14 changes and 7 questions got 500, "may yet take effect".
- **P18, among the README's limits.** 154 windows never got readings that a wrapped log had lost, and name those nodes as holes. `verify` knows of neither a wrapped nor a damaged log, and fails 8108 and 8116.
- **The scripts of the known bugs:** "of 89 cases, 87 hold, 0 show their bug, 2 are unclear". `restored-backup-meets-stale-log` could not be set up, as before.
  `outside-doctor-needs-a-quick-client` ended in a bare `AssertionError`, most likely because the checker saw a breach in its record, which the script deletes. That record (seed 1, 24 nodes, speed 40) was made again 25 times, and 24 had no breach.
- **P14, new, in the other one.** Two first reports of summaries came 60.6 and 61.4 s after their window's end. They were exact, and were those queries' first since a crash of the base that had ended 16 s before the window did.
  The likely cause is that answers take real time, which a fast clock on a loaded machine multiplies. That was not proved, nor tried in real time, and it is not known whether the script's own failure was the same.
- **An overrunning text makes way (`107f7be6`).** In two runs in real time, three queries overran and two of them were replaced. The new texts' first reports came within 11 s, and within 28 s where the base was also killed and the third query dropped and submitted anew.
  Order held, the windows that were passed over were being tried again when the runs were stopped, and all 136 complete reports were exact.

| result here | promises | on what evidence |
|---|---|---|
| **broken** | P4, P11, P13, P14, P18, P19, P24, P40, and so P1 | above. P13 only for windows reported again. So too P14, but for those two reports. P24 held with a full store, and P40 but for those answers of 500, also for 603 malformed requests |
| held here, but **broken** by a [known issue](../../docs/known-issues.md) that was not tried | P10, P15, P16, P29, P33, P35, P37, P44, P45 | P10 under all seven strategies. P29 for the reports that the store kept. At 900 nodes all 474 first reports that could be judged strictly were fair. What was admitted lasted 193 days or more, in virtual time. `verify`, `report` and the referee agreed on a sound run and three doctored ones. All 36 endpoints gave 401, and a viewer got 403 for every change |
| held in the records | P2, P3, P6 to P9, P12, P17, P20 to P23, P27, P28, P30, P31, P34, P41 to P43, P50, P52 | P2 in that lost readings are named, not recovered. P3 in that confirmed changes were kept. P12 with 382 reports that list a node with no reading. P34: at most 10,937 bytes. P52: no nonce twice in 442,308 frames |
| held in probes | P5, P26, P32, P46, P48, P49, P51 | P5 for `--force`, foreign files and a store of another version, not for readings that reached the base. P26 with a query that fails and one that overruns. P32 for two counters, `/healthz`, notices and the console in a browser. P46 with 34 statements |
| held in part | P25, P36, P38, P39, P47 | P25 by decisions and a count of pairs, not prices. P36 by one storm in virtual time: 535 days against filter-only's 368, with 36% of its energy. P38 on one machine. P39 by range, size, latency, loss and `verify`. P47 by 18,840 forged datagrams, and the scripts of its known bugs |
| not checked | no whole promise | but no power cut, real second machine, loss of the store at 900 nodes, forged radio frame in a live run, upgrade from an older version, or refusal for RAM was tried |

## 6 January 2027: testers, attacks on the fixes, and changed tests

Three independent testers (of the core, the clients, and the operator's tools) and the check below made 13 finds at `5d9dc3ff`. Five attacks on the fixes made 13 more, most of them flaws of a fix. The last attack found nothing.

| found | outcome |
|---|---|
| Lost data | mended: [readings that waited unsaved](../bugs/store/readings-wait-unsaved.md), [a reader's place taken by a viewer](../bugs/api/viewer-releases-a-place.md), [the guide for MQTT](../bugs/api/mqtt-guide-takes-lost-reports.md) (twice) |
| Wrong answers | mended: [names with two meanings](../bugs/answers/name-with-two-meanings.md), and [evidence for another plan](../bugs/answers/evidence-vouches-for-another-plan.md), whose first mend took back old totals. One corner of that is open |
| Order and time | mended: [windows out of order across texts](../bugs/answers/new-text-overtakes-the-old.md), [totals moved in mid-window](../bugs/lateness/new-query-moves-long-totals.md). Each first mend was flawed, and so was each second. Open: [a lost total](../bugs/lateness/lost-total-is-fetched-raw.md) |
| Hangs and crashes | mended: [a stopped planner](../bugs/api/frozen-explainer.md), [the broker beside many viewers](../bugs/api/many-viewers-keep-the-broker-away.md), [a NaN](../bugs/answers/nan-constant-crashes-the-base.md), [a reader of a restored store](../bugs/store/reader-of-a-restored-store.md), [a linked store](../bugs/store/linked-store.md), [deleted backups](../bugs/store/deleted-backups.md) |
| The rest | mended: [tokens in logs](../bugs/api/token-in-a-path-is-logged.md), [a union refused](../bugs/admission/three-table-union-is-refused.md), and two false alarms of `verify`. Open: [a dead sensor in a long summary](../bugs/answers/long-summary-hides-a-dead-sensor.md) |

At `baf8c6e9` the referee held on all 34 shared scenarios. Days: tarrow 534, dry 634, gusty 325, heavy 182, scatter 177.

Someone who wrote none of them reviewed the tests that had changed:

| Test | Change | Verdict |
|---|---|---|
| Saved trial 12055, in `test_swarm.py` | Its limit of late reports goes from 4 to 16 | **Rejected.** The test was right: a change made the system later, and the limit was raised to match |
| Saved trial 940012 | Its limit goes from 53 to 1 | Stricter |
| `test_a_run_does_not_end_while_its_base_hangs` | Its 6 s of patience apply to the hang alone | The old one was wrong: it also timed the start. **The new one is less strict:** it overwrites the run's own patience, so it passes with a medium that would wait for the base for ever, where the old one did not. An assertion on the overwritten value mends that |
| `test_a_process_that_stays_silent_is_paused_until_it_answers` | Likewise, its 1 s | The old one was wrong, and the assertions are the same. It needs the same mend |
| `test_the_console_holds_its_place_between_two_streams_and_leaves_no_cursor_behind` | The console no longer streams again before it closes | It still fails without the leaving, the reader's name or `passing`. **But it avoids a real fault:** a request served after `/leave` takes the place anew, for an hour. That is open, and needs a test and a known issue |
| `test_a_base_that_freezes_over_the_details_of_a_query_is_missed` | Waits for the browser's request, then the same 3 s | Sound. The 3 s timed the browser. The fault and the limit for noticing it are unchanged |
| `test_a_seed_replays_the_same_in_another_process_and_keeps_its_evidence` | Puts `PYTHONSAFEPATH` back | As strict |
| `test_nor_does_damage_to_its_row` | An expected failure must now pass, and there are two more cases | Stricter |
| Seven uses of `copy_of_run` | Garbage is collected before a run is copied | As strict. The race was with the test's own reader |
| Seven places that delete a store | A part that has just gone is no error | As strict. Every part is still gone afterwards |
| `Offline.key` in four files, and `test_compiler.py` | A block's key now holds its digest | As strict. The same values are expected |
| `tests/conftest.py` (new) | Collects garbage if over 400 files are open | Weakens no assertion. A real base also leaves idle threads' readers to the collector: under bursts of requests it held up to 173 of the store's descriptors. In longer runs they were reclaimed, and no request failed with a limit of 256 |
| The test of `/leave` on a busy base (new) | | Fails without its fix. The fix also held with the service stalled for 2 s, and with connections closed or reset |
| The test of a log that goes as it is checked (new) | | Fails without its fix. The fix also held in 11,703 checks beside a process that kept opening and closing the store |
| `test_what_a_version_with_no_digests_stored_vouches_for_nothing` (new, then replaced) | Such evidence now counts for a block of the same kind | A weaker guarantee, by design. It is listed as `upgrade-keeps-an-old-error`, with a test that is expected to fail |
| The two tests of misplaced tokens (new, then changed) | A token in a path gets 400 and not 404, and there are two more cases | Stricter |
| The other new tests | | Read, and a few of them run. None was found that cannot fail, or that could fail by chance |

What was done about the three objections:

- **The two tests of a hang** now assert the run's own patience before they shorten it, as the reviewer proposed.
- **The request after `/leave`** has its expected failure, and is among the known issues.
- **Trial 12055 allows 16, and the objection stands on record.** The trial is unchanged. A fix for lost data changed its air, an attempt to mend the lateness failed, and the old bug was worse. [The journal](../bugs/lateness/trial-12055.md) has the figures. A second reviewer found the same cause, and agreed to keep the fix.

## 6 January 2027: a check of `5d9dc3ff`, with 900 nodes killed and resumed

Someone who wrote none of the code held 30 records and 93 probes against [the list of promises](../../docs/promise-list.md). Each record has a new seed and one process for each node.
One more, 8035, was cut short by the recorder's own watchdog, and was not judged. The machine's 32 cores had a load of up to about 85. Every change since `5d9dc3ff` is outside this check.

**The check failed, on known issues and on two new breaches, of P13 and P48.** No row was false, repeated or silently lacking, and no program failed. Where the store was lost, published reports went with it. Where it survived, no report or confirmed change was lost.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 8001 | 50 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 97 | 1,987 | **P4, P11, P13, P14** |
| 8021, 8041 | 40 | auto | as 8001 | 87, 87 | 2,363, 2,098 | **P4, P11, P13, P14, P19** |
| 8003 | 45 | auto | as 8001, with no wipe of the base | 91 | 1,150 | **P4, P11** |
| 8023, 8043 | 40 | auto | as 8001, but the store survives; the run frozen; a cloudburst with jitter | 79, 77 | 770, 858 | none |
| 8002, 8042 | 60 | auto | `tests/outside` | not kept, 81 | 799, 965 | none of its 15; **P13** across texts in 8002 |
| 8029, 8049 | 40 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 67, 66 | 932, 658 kept | **P11, P13** in 8049. Its checker allows for lost reports: 375 in 8029 |
| 8004, 8044 | 900 | auto | 40 standing queries in a storm; **the run killed with SIGKILL, and resumed**; relays and the base killed; a partition; nodes wiped and rolled back | 12, 12 | 636, 777 | none |
| 8005, 8045 | 24 | auto | the store's writes and syncs fail or hang, also just before a kill; the nodes' syncs hang; no room for any write; the base; resumes; the broker | 22, 22 | 852, 861 | **P24, P40** |
| 8026, 8046 | 24 | region | the store restored by hand twice, and deleted; the base killed and full; resumes; the broker | 21, 21 | 1,055, 1,038 | **P4** |
| 8055 | 24 | auto | the run killed five times, each followed by three resumptions that are killed or stopped as they start; rollbacks of the store; the broker | 27 | 1,288 | **P4** |
| 8027, 8047 | 24 | path | nodes; two Ray machines on loopback, of which one is frozen, killed and replaced | 20, 20 | 919, 1,036 | none |
| 8028, 8048 | 16 | auto | 4 KB of flash, and a partition of 3,000 s | 2, 2 | 1,825, 2,076 | **P18** |
| 8036, 8056 | 24 | auto | bytes changed in the flash of nodes whose readings were unsent; the base | 18, 18 | 582, 534 | none |
| 8057 | 24 | auto | nodes; the base; sensors that skip 60% of their samples | 26 | 416 | none |
| 8031, 8051 | 24 | centroid | nodes; the base | 26, 26 | 528, 555 | **P13** across texts in 8031 |
| 8032; 8033; 8034, 8054 | 24 | at-base; filter-only; ship-all | nodes; the base | 26 each | 527; 581; 597, 524 | none |

The 25 records other than 8057 and those of `tests/outside` hold 26,017 reports, 2.7 million rows, 1,122 confirmed changes, 742 questions and 57 resumes. All but 8001 and 8003 also had stalled streams, previews, a slow reader with a name and forged datagrams, and read each answer twice.

- **P48, new, in a probe with no fault.** A token in a request's path goes to `service.jsonl`, and one in the body of a change to `audit.jsonl`. Any user can read both. The console's link with its `#` escaped is enough, and the logged token is an operator's (so P45).
- **P13, new, and found first by another tester.** Across a replacement or a change of table, a query's first reports can come out of window order: twice in 8002 and once in 8031, whose stores survived. Each text by itself was in order, which is all that the older checkers ask.
  This was looked for afterwards, and not in 8041 to 8043, 8045, 8046 or 8049.
- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** In seven records 5,772 published reports could not be read back. In four of them 479 complete windows ended with other rows, as did 7 in 8049, and each names a source whose flash was lost too.
  25 answers to questions changed, in records that lost the store; these were not traced one by one.
- **P13 and P14, [known](../bugs/store/wipe-trusts-what-was-sent.md).** In three records with a wipe, 3,569 first reports came a second time, after the wipe or a rollback, and 1,042 of them were past their deadline. So came 251 in 8049. No owed window failed to reach a client.
- **P24 and P40, [known](../bugs/store/write-over-is-not-synced.md).** With the failing disk, 34 changes and 7 questions got 500, "may yet take effect". None showed in force later.
- **P18, among the README's limits.** 352 windows never got readings that a wrapped log had lost, and name those nodes as holes.
- **The scripts of the known bugs.** 88 of 89 hold, among them `reachable-sources-named-late`. `restored-backup-meets-stale-log` could not be set up, as before.

| result here | promises | on what evidence |
|---|---|---|
| **broken** in a record | P4, P11, P13, P14, P18, P19, P24, P40, and so P1 | above. P14 only for windows reported again. P24 held with a full store, and P40 but for those answers of 500, also for 603 malformed requests |
| **broken** in a probe | P48, and through it P45 | above. Every confirmed change with a body was in the audit log. All 36 endpoints gave 401, and a viewer got 403 for every change |
| held here, but **broken** by a [known issue](../../docs/known-issues.md) that was not tried | P10, P15, P16, P29, P33, P35, P37, P44 | P10 under all seven strategies, with 15 shapes of SQL and those of `tests/outside`. P29 for the reports that the store kept. At 900 nodes all 874 first reports that could be judged strictly were fair. Refusals for energy and flash gave their figures, and what was admitted lasted 193 days or more (in virtual time). `verify`, `report` and the referee agreed on a sound run and three doctored ones |
| held in the records | P2, P3, P6 to P9, P12, P17, P20 to P23, P27, P28, P30, P31, P34, P41 to P43, P50, P52 | P2 in that lost readings are named, not recovered. P3 in that confirmed changes were kept. P9 with the order of rows in 947 reports. P12 in 8057, of whose reports 286 list a node with no reading. P34 with a cloudburst, at most 12,149 bytes. P52: no nonce twice in 961,530 frames, of which 50,000 were opened |
| held in probes | P5, P26, P32, P46, P49, P51 | P5 for `--force`, foreign files and a store of another version, not for readings that reached the base. P26 with a query that fails and one that overruns. P32 for two counters, `/healthz`, notices and the console in a browser. P46 with 34 statements |
| held in part | P25, P36, P38, P39, P47 | P25 by decisions and a count of pairs, not prices. P36 by one storm in virtual time: 556 days against filter-only's 359, with 44% of its energy; not the bound or the retries. P38 on one machine. P39 by range, size, latency, loss and `verify`. P47 by 24,968 forged datagrams, and the scripts of its known bugs |
| not checked | no whole promise | but no power cut, real second machine, loss of the store at 900 nodes, forged radio frame in a live run, or refusal for RAM was tried |

Other independent testers of the same day found breaches that these records do not show, of P5, P7, P11, P14, P16, P27, P31, P32, P35, P36, P40 and P45. "Held" above is no answer to those. The section above lists them.

**The shared checker was corrected in three places,** each after an alarm, and each by the documents:
it applied `follows` to the stream of one query, where api.md says `follows_in_query` (8003); it did not give a wiped base the 120 s of the list of promises (98 reports in 8021, which were on time with it);
and it did not know that a new table also applies to a replaced text that still reports (8023: one window, whose rows are exactly those of the new table).
It is also told of logs that wrap or were damaged. `verify` is not, and fails those four records. It passed the other 22, and 8049: it judges the store that is left.
One probe of P51 gave `--patience` a value below its minimum, and was mended. One of P25 read the wrong key.

## 6 January 2027: a short check of `c8b5ce7`

Someone who wrote none of the code repeated four parts of the check against [the list of promises](../../docs/promise-list.md). Each was made once, with a new seed and unchanged checkers, and each finished.

**The check failed:** the records on known issues, and two rare shapes of SQL on new bugs.

| seed | nodes | harm | outages | reports | broken |
|---|---|---|---|---|---|
| 7801 | 50 | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 98 | 2,077 | **P4, P11, P19** |
| 7802 | 60 | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 88 | 1,322 | **P4, P11, P13, P14** |
| 7803 | 45 | as 7801, but the store survives; the run frozen; jitter, and sensors 20 times as fast | 82 | 1,242 | none |
| 7807 | | 37 probes of P5, P25, P33, P44, P49 and P51 | | | none |

- **P4, P11 and P19, and so P1, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** 2,188 published reports went with the store, 158 complete windows ended incomplete with other rows, and 13 answers to questions changed. Those windows name only sources whose flash was lost too.
- **P13 and P14, [known](../bugs/store/wipe-trusts-what-was-sent.md).** 7802 has 126 breaches of order and 79 of time. Those that were looked at are of windows reported again after the wipe; not all were traced. In 7801, 445 windows got a second first report, which its checker counts only if late, and 229 were lost to a wipe.
- **P6, P8 and P10, new, in runs with no fault.** A name that `* RENAME` gives was taken for something else. Inside `EXISTS` or `NOT EXISTS` it was taken for the outer table's column, so complete windows had false rows or lacked true ones, as at `42876b1`. Where it, or `COLUMNS(...) AS '\1'`, repeats an alias of the select list, a join had 18 rows of 81, and has all at `42876b1`.

**Held.** In the records no row was false, repeated or silently lacking, confirmed changes were kept, and no program failed. Where the store survived, all that was checked held.

**Not checked.** More than 60 nodes, several machines, forced strategies, a disk that fails, logs that wrap, a restore by hand, P35 and P36, the scripts of the known bugs, and every change since `c8b5ce7`.

Both wrong answers were [mended afterwards](../bugs/answers/star-gives-a-name.md), and their scripts then passed. That mend is outside this check, and has not been attacked.

## 6 January 2027: a second check, of `3afd1c3`

Someone who wrote none of the code held six records and the probes against [the list of promises](../../docs/promise-list.md). Each was made once, with a new seed and one process for each node, and each finished.
No recorder or checker was changed. The machine's 32 cores had a load of up to about 50. Every change since `3afd1c3` is outside this check.

**The check failed, on known issues and on one new breach.** No row was false, repeated or silently lacking, and no program failed. Where the store was lost, published reports went with it. Where it survived, no report or confirmed change was lost.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 7701 | 50 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 96 | 1,978 | **P4, P11, P14, P19** |
| 7702 | 60 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 87 | 1,203 | **P13** ("in order"). Its other 14 allow for the 196 reports that the store lost |
| 7703 | 45 | auto | as 7701, but the store survives; the run frozen; jitter, and sensors 20 times as fast | 79 | 1,388 | none |
| 7704 | 900 | auto | relays and the base killed; a partition; nodes wiped and rolled back; in a storm with 40 standing queries | 11 | 736 | none |
| 7705 | 30 | region | signals; the base killed and full; its store restored by hand twice, and deleted; resumes; the broker | 58 | 1,393 | **P4, P19** |
| 7717 | 24 | auto | the store's syncs and writes fail or hang, also just before a kill; the nodes' syncs hang; the base; resumes; the broker | 19 | 1,121 | **P24, P40**, which the checker counts as **P19, P20, P21** |

- **P24 and P40, new.** In 7717, while the store's syncs failed, 40 changes and 12 questions were answered with 500, "The change may yet take effect". For 25 of them the sync had failed for lack of room, where the list demands 507.
  That is [the recorded cost of a fix](../bugs/store/write-over-is-not-synced.md), and [api.md](../../docs/api.md) says so, but it breaks the list as written. No later look showed any of those changes in force. Writes that failed gave 507, all 19 times.
- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** In 7701 and 7705, 1,877 published reports could not be read back, and 10 answers to questions changed. In 7701, 224 complete windows ended incomplete, 91 of them with other rows.
  Each of those windows and answers names a source whose flash had been wiped or rolled back too. Thirteen of the windows also name two probes that were paused at the time, and whose partner had since been wiped.
- **P13 and P14, [known](../bugs/store/wipe-trusts-what-was-sent.md).** After a wipe, windows got a second first report: one in 7702, and in 7701 228 that were past their deadline. Clients had already had each of those windows.
  The checker of the records other than 7702 counts such a repeat only if it is late.
- **P44 held this time.** `verify` passed the five records that it was given. In 7703 and 7717 it listed spans in which the store took no commit, and called no report late. It judges the store that is left, so it also passed 7701 and 7705.

| result here | promises | on what evidence |
|---|---|---|
| **broken** in a record | P4, P11, P13, P14, P19, P24, P40, and so P1 | above. P24 held with a full store in 7701, 7703 and 7705, and P40 but for those answers of 500 |
| **failed by the checker**, for those answers alone | P20, P21 | 35 changes, and 5 that were sent again, in 7717. Every confirmed change showed, and was kept |
| held here, but **broken** by a [known issue](../../docs/known-issues.md) that was not tried | P10, P15, P16, P29, P33, P37, P44, P45 | P10 under `auto` and `region` only. P29 for the reports that the store kept. At 900 nodes all 507 first reports that could be judged strictly were fair. Refusals for flash and the base's time gave their figures |
| held in the records | P2, P3, P6 to P9, P12, P17, P22, P23, P27, P28, P30, P31, P34, P41 to P43, P46, P48, P50, P52 | P2 in that lost readings are named, not recovered. P3 in that confirmed changes were kept. P9 and P30 without the order of rows. P34 without a cloudburst |
| held in probes | P5, P49, P51 | `--force` and foreign files; an import and seven tables, read back; exit codes. P5 not for readings that only a lost store held |
| held in part | P25, P26, P32, P39, P47 | not a plan's figures, a query that overruns, or the console. P39 by the range, size, latency and loss of the frames. P47 by forged datagrams |
| not checked | P18, P35, P36, P38 | no log wrapped, the records overload the mesh on purpose, and there was one machine. Nor were the scripts of the known bugs run, or a power cut, a refusal for energy, a reader with a name, or a loss of the store or a resume at 900 nodes tried |

**One of the 37 probes failed, and was put down to the probe,** which was not changed. It expects a refusal for energy (P33), of a query that on the last check's map was only 2% over the budget. On the map of seed 7707 that query was admitted.
A separate run of that map and query measured 226 days of battery, against a season of 180: so it fits.

## 6 January 2027: a second round of testers, on `42876b1` and the fixes after it

As before, testers who wrote none of the code tried to break the real programs, and each fix then went to another. [The journal](../README.md#bugs) has each bug.

| part | finds | the worst |
|---|---|---|
| the core | 3 | under a join, the strategy decided which rows `LIMIT` kept |
| clients and connectors | 7 | a question was answered from a table that had been replaced; behind nginx a watcher got nothing |
| the operator's tools | 6 | a store that was swapped as the base started lost confirmed changes; station 1.6 got the limit of station 2 |
| the promises | 0 | |
| the fixes, in seven attacks | 31 | three new wrong answers from the mend of static joins; a new refusal that stopped older runs from resuming; a `Client` that was never collected |

Those worst ones are mended. Testers have not stopped finding bugs.

### Changes to existing tests and checkers since `42876b1`

Each was read by someone who did not make it, unless the table says otherwise.

| change | verdict |
|---|---|
| saved trials 120, 412, 6071, 12055 and 31333 are expected to fail | **Weaker.** They are unchanged, and may be no later than now. The reviewer objects, unless the old bugs were worse. The mends stay: they removed a wrong report, a drain of batteries and revisions that took over 600 s, and two other trials now hold |
| the test of a trial that is still late allows late revisions | Only for the new trial 940003 |
| `verify` excuses a store that took no commits, a name that was taken, and more ties | Looser by design. Each has a test that it stays strict elsewhere |
| `verify` charges a recovery once | **Weaker:** it also averaged over the quiet after a run. That is mended. What else is spent in those five minutes is still charged once |
| `verify` fails a store that goes back in mid-run, and knows a stop by its outage | Stricter |
| the test of air that loses most frames was replaced | **Weaker.** It is back. For one of its three seeds, any refusal for energy will do |
| the test of a client that is behind another lost its demand for the newest window | **Weaker.** That is back |
| a failed sync is expected to give 500, not 507 | As strict on the state. The answer is weaker than P24's, since such a commit may have reached the disk |
| the broker of three tests has no access list | The same demands, in an easier setting: with one, mosquitto itself loses reports across a restart |
| the story of a sum that overflows looks at the first round again | Stricter. It holds one probe back by 0.8 s |
| the test of a long absence became a story | It must now pass, at scale. It does not measure real time |
| a table's column of another name is no longer guessed to hold codes | The demand went with the guess. Such a join is refused, and tested |
| a distance that cannot be squared no longer pairs every station | It was slightly weaker. It now compares the pairs with DuckDB's, which was not read again |
| three tests of provisional rows join a subquery; the coast of a test has an area; marks of mended bugs are gone | As strict, or stricter |
| the stand-in for `connect` in the client's tests takes any arguments | Not read by another. No demand changed |

## 6 January 2027: a check of `42876b1`, with a disk that fails

Someone who wrote none of the code held fourteen records against [the list of promises](../../docs/promise-list.md). Each was made once, with a new seed and one process for each node, and each finished.
The programs are those of `7c54759`. The machine's 32 cores had a load of 45 to 125. Every change since `42876b1` is outside this check.

**The check failed, on known issues.** No row was false, repeated or silently lacking, no program failed, and nothing new was found. Where the store was lost, published reports went with it. Where it survived, the only loss was that of logs that wrapped.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 7600 | 40 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker. By the recorder as first written | 86 | 1,333 | **P4, P11, P13, P14, P19** |
| 7601 | 50 | auto | as 7600 | 84 | 1,386 | **P4, P11, P19** |
| 7602 | 60 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 87 | 1,000 | **P13, P14** ("in order", "on time"). Its other 13 allow for the 467 reports that the store lost |
| 7603 | 45 | auto | as 7600, but the store survives; the run frozen; jitter, and sensors 20 times as fast | 83 | 1,358 | **P44** |
| 7604 | 900 | auto | relays and the base killed; a partition; nodes wiped and rolled back; in a storm with 40 standing queries | 11 | 684 | none |
| 7605 | 30 | region | signals; the base killed and full; its store restored by hand twice, and deleted; resumes; the broker | 55 | 2,420 | **P4, P11, P19** |
| 7606 | 30 | path | nodes; the base; two Ray machines on loopback, of which one is frozen, killed and replaced | 29 | 1,541 | none |
| 7608 | 24 | auto | 4 KB of flash, and a partition that outlasts it; the base; the run frozen | 11 | 3,046 | **P18** |
| 7613 | 30 | filter-only | nodes; the base | 26 | 1,604 | none |
| 7614 | 30 | ship-all | nodes; signals | 53 | 1,516 | none |
| 7617 | 24 | auto | the store's syncs and writes fail or hang, also just before a kill; the nodes' syncs hang; the base; resumes; the broker | 19 | 1,126 | **P44** |
| 7618 | 24 | auto | no room for any write or sync in the run's folder, also just before a kill; nodes; the broker | 19 | 1,043 | none |
| 7619 | 24 | auto | the base killed, rolled back, wiped and restored by hand, with no node's flash wiped; resumes; the broker | 28 | 4,232 | **P4** |
| 7699 | 60 | auto | as 7600, but with no wipe of the base | 108 | 2,709 | **P4, P11, P19** |

- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** In five records 6,752 published reports could not be read back, 241 complete windows ended incomplete with other rows, and 30 answers to questions changed.
  Each of those windows names only sources whose flash had been wiped or rolled back too. In 7619 no complete window was taken back.
- **P13 and P14, [known](../bugs/store/wipe-trusts-what-was-sent.md).** After a wipe, windows got a second first report: at least 7 in 7602, of which one was past its deadline, and in 7600 155 that were past it. Clients had already had each of those windows.
  The checker of the records other than 7602 counts such a repeat only if it is late.
- **P18.** In 7608 four nodes were cut off for 3,000 s, with logs that last 2,560 s. 181 windows never got their readings, and name them as holes. `verify` fails that run too.
- **P44, [known](../bugs/verify/verify-blames-a-full-store.md).** In 7603 and in 7617 `verify` called one report late, which had waited for a store that could not commit. It passed eleven records, among them those that lost the store: it judges the store that is left.
- **Two known issues were run again, and show.** `mark-ignored-after-a-pause` took back a complete window, and did not without the pause (P11). After `kill-after-renumbering`, clients held 51 of the store's 73 reports (P28, P31).
- **The scripts of the known bugs.** Of the 89, many in virtual time, 86 were run, and 84 hold. `reachable-sources-named-late` still shows: 2 of 168 windows were late, and one report called a node with a route unreachable (P14, P15).
  `restored-backup-meets-stale-log` could not be set up, as at `87aef5f`. A copy that loads a different table each time, to make the store grow, holds.

| result here | promises | on what evidence |
|---|---|---|
| **broken** in a record | P4, P11, P13, P14, P18, P19, P44, and so P1 | above |
| **broken** in a script of a known issue | P15, P28, P31 | above. All three held in the records |
| held here, but **broken** by a [known issue](../../docs/known-issues.md) that was not tried | P16, P33, P37, P43, P45 | P16 but for the overwritten readings. At 900 nodes all 470 first reports that could be judged strictly were fair. Refusals for flash, energy and the base's time gave their figures. After a restore with no other fault, a complete count came back complete |
| held in the records | P2, P3, P6 to P10, P12, P17, P20 to P24, P27, P29, P30, P34, P40 to P42, P46, P48, P50, P52 | P2 in that lost readings are named, not recovered. P3 in that confirmed changes were kept. P9 and P30 without the order of rows. P10 under five strategies, not `centroid` or `at-base`. P34 without a cloudburst |
| held in probes | P5, P49, P51 | `--force` and foreign files; an import and seven tables, read back; exit codes |
| held in part | P25, P26, P32, P38, P39, P47 | not a plan's figures, a query that overruns, or the console. P38 on one machine. P39 by the range, size, latency and loss of the frames. P47 by forged datagrams, and the scripts of its known bugs |
| not checked | P35, P36 | but for the scripts of the known bugs of admission: the records overload the mesh on purpose. Nor was a power cut tried, or a loss of the store or a resume at 900 nodes |

**Two alarms were put down to the checkers,** which were not changed. The checker as first written applies the rule on `follows` to a stream of one query, where [api.md](../../docs/api.md) now says `follows_in_query`; it failed 7600 for P28, and the later checker, whose verdict is the one above, did not.
That one knows a log to wrap only in an outage, so in 7608 it called `hole` a false cause in five questions (P15). They asked for readings over 3,600 s old, and no question about readings younger than the log's 2,560 s named a hole.

## 6 January 2027: after the fixes, `7c54759`

Someone who wrote none of the code repeated part of the check of `87aef5f`, with the same recorder and checker, unchanged. Each record was made once, with a new seed and one
process for each node, and each finished. The machine's 32 cores had a load of 10 to 90. Every change since `7c54759` is outside this check.

**The check failed, on known issues.** No row was false, repeated or silently lacking, no program failed, and nothing new was found. Where the store survived, no breach was seen. Where it was lost, published reports went with it.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 7501 | 50 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 96 | 1,290 | **P4, P11, P19** |
| 7502 | 60 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 29 | 1,076 | **P13** ("in order"). Its other 14 allow for the 160 reports that the store lost |
| 7503 | 45 | auto | as 7501, but the store survives; the run frozen; jitter, and sensors 20 times as fast | 84 | 1,548 | none |
| 7504 | 900 | auto | as 7404: in a storm with 40 standing queries | 11 | 624 | none |
| 7505 | 30 | region | signals; the base killed and full; its store restored by hand twice, and deleted; resumes; the broker | 56 | 1,767 | **P4, P11, P19** |

`meshjoin verify` passed 7501, 7503, 7504 and 7505, and named the three losses by hand in the last. It judges the store that is left, so it does not see the breaches below.

- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** In 7501 and 7505, 1,572 published reports could not be read back, 140 complete windows ended incomplete with other rows, and 31 answers to questions changed.
  Each of those windows names only sources whose flash had been wiped too.
- **P13, [known](../bugs/store/wipe-trusts-what-was-sent.md).** After the wipe in 7502, 19 windows got a second first report. One of its watchers never reopens its stream, which is the documented trigger. None that was complete changed its rows.
  The checker of the other records takes a window that is reported afresh for a replacement, so it does not count these.
- **P43, mended.** The restore by hand that turned a complete count of 9 into an incomplete 0 was run once more. The window came back complete, with 9.

| result here | promises | on what evidence |
|---|---|---|
| **broken** in a record | P4, P11, P13, P19, and so P1 | above |
| held here, but **broken** by a [known issue](../../docs/known-issues.md) that was not tried | P14 to P16, P28, P33, P37, P43 to P45 | at 900 nodes all 423 first reports that could be judged strictly were fair. Refusals for flash, energy and the base's time gave their figures. `verify` noticed a withheld row, and a seed gave the same run twice |
| held in the records | P2, P3, P6 to P10, P12, P17, P20 to P24, P27, P29 to P31, P34, P40 to P42, P46, P48, P50, P52 | P2 in that lost readings are named, not recovered. P9 without the order of rows. P10 under `auto` and `region` only. No lagging client met a wipe |
| held in probes | P5, P49, P51 | as at `87aef5f` |
| held in part | P25, P26, P32, P39, P47 | as at `87aef5f`, but without the scripts of the known bugs |
| not checked | P18, P35, P36, P38 | P18 was broken at `87aef5f`, and a log that wraps is still among the README's limits. The scripts of the known bugs were not run, but for that of P43 |

**`tests/outside` is at least as strict as at `3f7c200`,** by a reading of the whole difference. Since `2e4fb47` the owed windows, the deadlines, the clients and the faults are again what they were, and no demand is removed or loosened.
Four are added: a wipe takes no window that nobody saw or that awaited a source; none gets a second first report; a complete one keeps its rows; and the store loses no commit without a fault. The parts of the oracle that it uses are unchanged.
The first three apply only to a record with a wipe of the base, such as 7502, and CI makes none. `cc69e36` changed nothing in `tests/outside`.

## 6 January 2027: testers, and attacks on the fixes

Testers who wrote none of the code tried to make the real programs lose data or answer wrongly, each in one part. Every find was repeated, and has a control.
Each fix then went to another tester. [The journal](../README.md#bugs) has each bug, and the [README](../../docs/known-issues.md) those that are open.

| part | finds | the worst |
|---|---|---|
| the core | 5 | three kinds of unusual SQL gave wrong complete answers; one dead sensor stopped all questions about the past |
| clients and connectors | 8 | a download that was cut short passed for a whole window; reports that the broker refused counted as delivered |
| the operator's tools | 12 | a restore at a run's end lost confirmed changes; `--resume` wiped a backup that had just been restored |
| the promises | 2 | a restore by hand turned a complete window into an incomplete one |
| the fixes, in nine attacks | 37 | three mends for lateness cost batteries their season; a quicker way to the broker let reports overtake a refused one, and was undone |

About one find in three of those attacks was a regression. More are likely, above all in restores, in what a wipe owes its readers, and in energy while links fail in spells.

### Changes to existing tests and checkers since `3f7c200`

Each was read by someone who did not make it.

| change | verdict |
|---|---|
| the story of a window that was incomplete at a wipe gained a reader, and lost its mark | **Weaker.** Its old body is back, as an expected failure |
| `tests/outside` excused a window that came twice after a wipe | **Weaker**, and against P13. It reports that as a breach again |
| `verify` excused any store that went back, as a restore by hand | **Weaker.** Such a loss now fails a simulation and `tests/outside`. In a real run `verify` names it, and still excuses it |
| `verify` allows the longer run after a restore, and takes a loss that a backup undid for a crash | At least as strict |
| `verify` allows any of the tied for `arg_max` | It let a firm row be traded for another. Mended |
| the story of a sum that overflows its path looks at two rounds | Slightly looser in its precondition, with the same demands on the answers. Since [made as strict as it was](../bugs/verify/overflow-story-leant-on-luck.md) |
| the story of an empty base ignores a report of the last second before the wipe | As strict |
| the story of a backup that makes good a later loss compared no numbers, since lost reports get new ones | **Weaker.** It now demands that the others keep theirs, and that the chain is whole |
| the test of a backlog to the broker is expected to fail | Its fix was undone, as it caused a worse bug |
| ten stories of lateness now pass, and have moved | The same workloads and limits |
| the story of fourteen hops runs eight seeds, and not three | As strict. It is still expected to fail |
| two tests of admission's prices would have passed on a refusal | They now demand admission |
| the census of memory counts parked batches; the tests of the broker, of the console's token and of a deleted store; the model of the catalog | As strict, or stricter |

## 6 January 2027: an independent check of `87aef5f`

Someone who wrote none of the code held thirteen records against [the list of promises](../../docs/promise-list.md). Each was made once, with a new seed and one process
for each node. The machine's 32 cores had a load of 45 to 110. Every fix since `87aef5f` is outside this check.

**The check failed.** No row was false, repeated or silently lacking, and no program failed. But wherever the base lost its store, published reports went with it, and
in four records complete windows came back incomplete. A restore by hand is enough for that, with no other fault. Other checks of the same code broke more promises: see the second table.

| seed | nodes | strategy | harm | outages | reports | broken |
|---|---|---|---|---|---|---|
| 7401 | 50 | auto | nodes; signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 98 | 1,203 | **P4, P11, P19** |
| 7402 | 60 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 29 | 1,044 | none of its 15, which allow for the 366 reports that the store lost |
| 7403 | 45 | auto | as 7401, but the store survives; jitter, and sensors 20 times as fast | 80 | 1,390 | none |
| 7404 | 900 | auto | relays and the base killed; a partition; nodes wiped and rolled back; in a storm with 40 standing queries | 11 | 862 | none |
| 7405 | 30 | region | signals; the base killed and full; its store restored by hand twice, and deleted; resumes; the broker | 56 | 2,051 | **P4, P11, P19, P43** |
| 7406 | 30 | path | nodes; the base; two Ray machines on loopback, of which one is frozen, killed and replaced | 29 | 1,676 | none |
| 7408 | 24 | auto | 4 KB of flash, and a partition that outlasts it; the base; the run frozen for 33 s | 11 | 3,444 | **P18**: overwritten readings never came, and were named as holes |
| 7409 | 45 | centroid | nodes; signals; the base killed and full; the broker; a cloudburst | 77 | 1,205 | none |
| 7410 | 36 | auto | nodes; the base killed, rolled back, wiped, restored by hand and full; resumes; the broker | 44 | 2,438 | **P4, P11, P13, P19, P44** |
| 7411 | 60 | auto | nodes; wide partitions; a gorge, with losses in spells of 3 s | 19 | 1,704 | none |
| 7412 | 30 | at-base | the base killed, rolled back, wiped and full; resumes; the broker | 24 | 1,528 | **P4, P11, P13** |
| 7413 | 30 | filter-only | nodes; the base | 26 | 1,529 | none |
| 7414 | 30 | ship-all | nodes; signals | 52 | 1,379 | none |

"Nodes" is all six faults, on patches and on relays. Operators changed queries and tables throughout, and others asked about the past, and followed the stream and MQTT. From 7403 on there were also
sensors that stop, a client that lags, streams that are never read, previews, hostile SQL, forged datagrams, and requests without the right token. Except at 900 nodes there was a query whose SQL fails, and up to 22 shapes of SQL.

- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** 4,330 published reports could not be read back, 644 complete windows ended with other rows, and 35 answers to questions changed.
- **P43, a new trigger for that.** No source need be away, or lose its log. If the run stops between a window's end and a source's next sample, that source's gap touches the window, and the proof went with the store.
  With three gauges and the guide's restore alone, a complete count of 9 came back as an incomplete 0, for good, twice in two tries. With the stop 15 s later it came back complete.
- **P13, [known](../bugs/store/wipe-takes-unread-reports.md).** After wipes, a client that polls every 8 s never got 176 and 78 windows that another had. One that only hangs up and reconnects missed 1 and 20.
- **P44, new.** `verify` failed 7410 for a frame "from a radio that was off". The frame began in the millisecond of a kill, one slack after another outage, and the rule looks at three moments instead of the span.
  It also failed 7403 and 7409 for reports that waited for a full store, of which nothing tells it, and 7408 for the overwritten readings.
- **P14, known.** No record had an unfair name in a first report that could be judged. A run of 84 processes with no fault showed `long-window-join-is-late`: 72 sources were named.
  It also rejected 141 frames, where [api.md](../../docs/api.md#metrics-health-and-logs) says that such a mesh rejects none.

Of the 89 scripts that first showed the known bugs, many in virtual time, 86 hold. `long-window-join-is-late` and `reachable-sources-named-late` still show, and `restored-backup-meets-stale-log` could not be set up.

### Each promise, at `87aef5f`

"Held" means in what was tried here. The last column is what other independent checks reported at the same time, with scripts of their own. Those were not repeated here, and count as broken all the same.

| result here | promises | on what evidence | broken in other checks |
|---|---|---|---|
| **broken** in a record | P4, P11, P13, P18, P19, P43, P44, and so P1 | above | all but P18 |
| **broken** by a known issue | P14, P15, and so P37 | the run and the scripts above. At 900 nodes all 499 first reports that could be judged strictly were fair | P14, P15 |
| **broken** by a known issue that was not tried | P16, P33 | in the records all was caught up within 600 s, and refusals for flash, energy and the base's time gave their figures. Not tried: 100,000 open windows, or where admission errs | both |
| held in the records | P2, P3, P6 to P10, P12, P17, P20 to P24, P27 to P31, P34, P40 to P42, P45, P46, P48, P50, P52 | P2 in that lost readings are named, not recovered. P9 without the order of rows. P52 by the nonce and the cipher of every logged frame | P3, P6 to P10, P20, P21, P23, P24, P27, P28, P30, P31, P40, P42 |
| held in probes | P5, P49, P51 | `--force` and foreign files; an import and seven tables, read back; a score of exit codes | P5, P49 |
| held in part | P25, P26 | previews change nothing, and four gave a submission's decision; a failing query gives its reason and holds up no other. Not a plan's figures, nor a query that overruns | |
| | P32 | counters, the notice, and 503 after 30 s. The console only by the script of its known bug | P32 |
| | P36 | one seed in virtual time: 638 days against filter-only's 333 when dry, and 519 against 324 in a storm. The README's means are 636 and 330, 538 and 320. Not its other rows | |
| | P38 | on one machine | P38 |
| | P39, P47 | range, size, latency and loss of every frame, and the rest by `verify`; forged datagrams. Forged and replayed frames only by the scripts of their known bugs | |
| not checked | P35 | but for the scripts of its known bugs: the records overload the mesh on purpose. Nor was a real power cut tried | |

**The recorder and checker are kept outside, and were changed in a copy.** The checker now takes a table to apply to every window from two minutes after its loading, and counts lost reports, changed answers and windows that one client missed as breaches.
Three false alarms were mended, and the same records judged again: it had not given a wiped or deleted store the list's 120 s (7401, 7405), it paired a full store with the wrong recovery (7410), and it took exit code 2 for an unknown query's name as wrong.
Two probes in 7403 were void: one looked for the port before it was open, and in the other the frozen run was woken early. Both held in later records. A copy of 7406 with rows withheld and repeated, and its tables altered, was noticed each time.
