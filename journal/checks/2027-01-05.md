# Independent checks up to 5 January 2027, the latest first

[The method](../../docs/checks.md) is in the manual.

## 5 January 2027: after the fixes, `1c4564f` and `3b0f68f`

Someone who wrote none of the code repeated the check of `fc189c9`, which follows this section, twice: at `1c4564f`, and after the last fix, at `3b0f68f`.
Each record was made once, with a new seed and one process for each node. The machine's 32 cores had a load of 40 to 80 the first time, and under 10 the second.

**The check failed.** In twelve records no row was false or silently lacking, and no program failed. Nine kept every promise that was judged. The other three all lost
the base's store. At the last commit, a wipe kept three windows from every client, and complete results came again as incomplete.

| commit | seed | nodes | strategy | harm, besides the faults of nodes | outages | reports | broken |
|---|---|---|---|---|---|---|---|
| `1c4564f` | 7201 | 45 | auto | signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 94 | 1,163 | **P4, P19, P21, P24** |
| | 7202 | 36 | auto | signals; wide partitions; the base killed; resumes; the broker; gauges 20 times as fast | 73 | 1,181 | none |
| | 7205 | 30 | region | signals; the base killed and rolled back; resumes | 75 | 1,827 | **P4, P11, P19** |
| | 7206 | 60 | path | signals; wide partitions; the base killed and full; the broker | 93 | 998 | none |
| | 7203 | 900 | auto | relays and the base killed, in a storm with 40 standing queries | 11 | 614 | none |
| | 7207 | 900 | auto | the same, and the whole run killed in a storm, and resumed | 12 | 703 | none, but see P14 below |
| | 7204 | 60 | auto | `tests/outside`: signals, and the base killed | 81 | 954 | none of its 15 |
| | 7208 | 60 | auto | `tests/outside` with summaries: the base also wiped, and rolled back 7, 45 and 300 s | 85 | 942 | none of its 15 |
| `3b0f68f` | 7211 | 45 | auto | as 7201 | 91 | 1,388 | **P4, P11, P13, P19** |
| | 7212 | 60 | path | as 7206 | 93 | 1,320 | none |
| | 7213 | 900 | auto | as 7203 | 11 | 713 | none |
| | 7214 | 60 | auto | as 7208 | 88 | 1,158 | none of its 15 |

- **P13, new and open.** In 7211 three windows reached no client. Their reports had been committed within 2 s before a wipe, and the queries went on from the wiped store's last reports.
  At `fc189c9`, wipes cost a like record 337 windows.
- **P4, P11 and P19, [known](../bugs/store/lost-store-takes-back-complete-windows.md).** A rollback or a wipe takes published reports with it. In the three records 367 complete windows were reported afresh, and 106 of those ended
  incomplete, with other rows. Ten complete answers to questions came back incomplete. No confirmed change or question was lost. `tests/outside` allows for reports that the store lost, and the list does not.
- **P21 and P24, [mended](../bugs/api/repeated-change-answered-otherwise.md) between the two commits.** In 7201 a pause took effect and its answer was lost. Its repeat met a full store, and was told that nothing had changed, so its client
  waited for 14 windows in vain. A table that was sent twice also took effect twice. **Still open:** a repeat gets that answer if the audit log has no room.
- **P14 was not judged** for windows in which every node was down, or the base was away. In 7207, 71 first reports on the minute of the kill named up to 222 sources as `late`, 90 s after the nodes were back. The base had been killed again meanwhile. Revisions followed.
- **P49 and P44, new and open,** from a probe of the API. A CSV table's column with values and no name is left out in silence. `verify` calls a column of bare `NULL`s false.

**The outside recorder's checker was changed, in a copy.** In 7202 it first reported breaches of P9 and P23: it did not know that a change of a table [now reaches a replaced text](../bugs/answers/table-change-misses-replaced-text.md) that still reports.
It now demands that, and the same record was judged again. It also reads `follows_in_query`. It counts as breaches a window's `failure`, a window that a wipe kept from everyone, and a confirmed question that is gone at the end.

**Beside the records, at `1c4564f` only.** 75 random runs in virtual time, with 8,821 reports, agreed with DuckDB; a planted bug showed in three runs of eight. Of the scripts that first showed the known bugs, other than those of lateness,
75 of 76 now hold. [The other](../bugs/lateness/summaries-pile-up-on-the-hour.md) is open. Eight of the nine scripts of the bugs that the last check found hold too. The ninth reads a counter that the metrics no longer show, and through the API no counter fell.

### Each promise

"Held" means in what was tried here. The [known issues](../../docs/known-issues.md) count as broken, even where no record met them.

| result | promises | on what evidence |
|---|---|---|
| **broken** in a record | P4, P11, P13, P19, and so P1 | above; only where the base's store was lost |
| **broken** by a script or a test | P21, P24, P44, P49 | above; `verify` has other known false alarms |
| **broken** by known issues, though no record showed it | P14, P15, P16, and so P37 | lateness. At 900 nodes, all 1,381 first reports that could be judged strictly were fair |
| | P26, P50 | queries that overrun, or a large one in `queries.sql`, hold up others |
| | P29, P31, P45 | a damaged index; a wipe while reports wait for the broker; a port that is taken after the run has stopped |
| | P5, P33 | `--force` deletes a foreign file in `rows/`; admission errs both ways |
| held in the records | P2, P3, P6 to P10, P17, P20, P22, P23, P27, P28, P30, P34, P40 to P42, P48 | P2 in that lost readings are named, not recovered. P41 not for a base that is frozen for over 120 s. P42 at 900 nodes too |
| held in part | P12, P18 | in virtual time only. P18 in that an overwritten span is named |
| | P25, P32, P39, P46 | previews change nothing; counters; `verify` on three records; a few refusals. Not a plan's figures, nor the console |
| | P35, P38, P43, P47 | only the scripts of their known bugs, and P38 on one machine |
| not checked | P36, P51, P52 | nor was a real power cut |

### Changes to existing tests and checkers since `fc189c9`

Each was read by someone who did not make it.

| change | verdict |
|---|---|
| the saved trial 120 may have 177 late reports, where it might have 95 | **Not as strict:** a fault test's limit was raised to fit the result, and with 95 it fails. In reply: at `fc189c9` its test allowed any number. The limit of 95 was added since, and raised when the fixes for wrong answers changed the air and [an attempt to mend it failed](../bugs/lateness/trial-6071.md). The trial is unchanged, and is a strict expected failure |
| trial 641, and the story of copies of an old batch, must now pass | Stricter, with the same faults |
| the soak has two runs | The one with partners unasked keeps every old limit. For the real system, the first new bound on open windows, above 0, was **too weak**. It is now 52 to 83, which follows from the log's size |
| a question that comes back after a loss of the store may differ in `ended_ms` and `is_repeated` | Sound, though looser in those two fields. The old form demanded an answer that the base had not heard |
| `verify` counts a failed program, and excuses a failed window only for a limit of the base | Stricter |
| `verify` and `tests/outside` on the windows that are owed after a wipe | Stricter: every window that was owed before, as early, and more |
| `verify` accepts a query that reads no sensor table, reads a window in a fixed order, and compares `UHUGEINT` as text | As strict. Wrong rows are still caught, and so is the other of two tied answers |
| `verify` on which queries are summaries | Compared with the engine on 194 texts. They differed on two, which were mended |
| `tests/outside` fails on any `failure`, and takes only a 404 for "no such query" | Stricter |
| its lost histories, and its doctored records | As strict. Each doctor must now change something |
| a live mesh must leave no `failures.log`, and exit as interrupted | Stricter. It could not see a change that is confirmed too early, which now has its own test |
| the folder's lock, unread pages, the totals that outgrow relays, and the swarm's line of summary | As strict |
| the emulator's stand-in programs follow the new interface | No assertion changed. They could not show a crash of `--resume` on a real store, which is mended and tested on one |

## 5 January 2027: an independent check of `fc189c9`

Someone who wrote none of the code held that commit against [the list of promises](../../docs/promise-list.md), before any of the later fixes. Each record was made once,
with a new seed and one process for each node, on a busy machine. Five were made by a recorder that is kept outside the repository, and whose checker imports
nothing of meshjoin. It has three operators, two clients that ask about the past, three that follow the stream, and one that follows MQTT.

**The check failed.** In the records no row was false or silently lacking, and no program failed. But three of the six broke other promises, and
a search beside them found eight bugs that were not yet known.

| seed | nodes | strategy | harm, besides the faults of nodes | outages | windows | reports | broken |
|---|---|---|---|---|---|---|---|
| 7101 | 45 | auto | signals; wide partitions; the base killed, rolled back, wiped and full; resumes; the broker | 92 | 657 | 841 | **P3, P4, P11, P13, P28** |
| 7102 | 36 | auto | signals; wide partitions; the base killed; resumes; the broker; gauges 20 times as fast | 73 | 848 | 1,058 | none |
| 7105 | 30 | region | signals; the base killed and rolled back; resumes | 71 | 1,205 | 1,445 | **P4, P11, P28** |
| 7106 | 60 | path | signals; wide partitions; the base killed and full; the broker | 97 | 789 | 1,089 | none |
| 7103 | 900 | auto | relays and the base killed, in a storm with 40 standing queries | 11 | 622 | 780 | **P14**, and so P37 |
| 7104 | 60 | auto | `tests/outside`: signals, and the base killed | 84 | 685 | 830 | none of its 15 |

- **P28, and so P7.** A client of one query's stream was never shown that 14 reports were lost in 7101, and 24 in 7105.
- **P3 and P13.** In 7101, wipes of the base left 337 owed windows that reached nobody.
- **P4 and P11.** 18 confirmed questions went with the base's store. 181 complete windows were reported afresh, and 61 of those ended incomplete, with other rows.
  The documents allowed both, and the checker only counts them, but the list does not allow them.
- **P14.** At 900 nodes, 2 of the 511 first reports that could be judged strictly named sources that had a route, 43 and 4 of them, as `late`. Both were on the window in which 15 nodes were wiped.
- `meshjoin verify` gave the same verdict on rows in all five. In 7101 it also found 114 reports late, after a rollback that a full store followed. It is not told of a full store.

**The new bugs.** Each was shown by a script of its own. [The journal](../README.md) says what became of them.

| promise | what went wrong | found by |
|---|---|---|
| P4, P42 | `run.json`, `api.json` and `mesh.key` were never synced, and `resume.log` was deleted before the files that replace it were | `strace` |
| P5 | `--force` deleted any folder with a file called `run.json`, and a scenario that lay inside the run folder | reading |
| P5 | a resume that was refused, for a store of another version, had already deleted `rows/` | a probe of the API and the commands |
| P7 | `DISTINCT` gave one value twice, if a late node spelt it otherwise: `-0.0` in a list, or `1 month` for `30 days` | unusual SQL |
| P23 | a change of a table missed a replaced text that still owed windows, for up to a day | reading |
| P23, P46 | a polygon with four numbers in a position was confirmed, and suspended the queries that read it | the probe |
| P32 | the counters of rejected and repeated frames fell to 0 at a restart | the probe |
| P44 | `verify` called a run inexact if a query read no sensor table | the probe |

**Searched, and nothing found.** These ran in virtual time, against DuckDB, for P6 to P10, P12, P13, P16, P19 and P23.

- 409 random runs of small meshes, with 53,527 reports. They had uneven sampling, periods of 2 s to 15 minutes, NULLs, windows that change the round's length, tables and resumptions that
  widen a query, and questions, beside all six faults of nodes and crashes of the base. Of those, 145 also drew on late dates in the season, logs that wrap, absences of up to 34 minutes, slow radios and
  bursty air. A wrong guess about reboots was planted, and showed in three runs of eight.
- 164 unusual queries, each with nodes asleep. Three were refused, and three are the bug of `DISTINCT` above. One overflows a cast in DuckDB, so it has no truth to compare with.

The probe also found that a refused table changes nothing, that the same question asked twice is one, that a store of another version is left as it is, and that a seed gives the same run twice.

**Not checked this time:** a real power cut; the last revision after 24 hours (P18); a plan's figures (P25); the console, and most metrics (P32); refusal for memory or energy, the season and
the traffic (P33, P35, P36); more than one machine (P38); a base that is frozen for over 120 s (P41); a resume at 900 nodes (P42); restoring a backup (P43); forged and replayed frames (P47); and P49 to P52.
P39 and the flash of P34 rest on `verify` alone, P45 and P46 on the few requests of `tests/outside` and the probe, and the order of rows (P9) on one query. The bugs that were already known were not run again here.

## 5 January 2027, after the last fix: `84c4342`

Someone who wrote none of the code ran the campaign once, with the same seeds and an unchanged checker, on a busy machine.

**The campaign passed: all four records kept all 15 promises.**

| seed | nodes | strategy | the base's store | windows | revisions | broken |
|---|---|---|---|---|---|---|
| 42 | 300 | auto | kept | 1,213 | 332 | none |
| 43 | 150 | auto | back 7, 130 and 600 s | 1,116 | 736 | none |
| 44 | 150 | auto | wiped; back 45 s | 756 | 207 | none |
| 45 | 150 | path | back 20 and 300 s | 1,145 | 384 | none |

**The API no longer answers before the lost changes have been repeated.** After a restart it starts at the emulator's first poll. The boot and all the lost
changes are queued before that poll, and the base takes them in order. Nine changes were under way during a loss of the store or within 15 s of its end, and all were confirmed.
Among them are a drop just after the wipe in 44, and a resume that a rollback struck in 45, much like the two that failed below.

- The fix has no test of its own. The fault was a race, which some earlier records missed too, so the verdict rests on reading the code as well as on this run.
- One case remains, found by reading and not tried. If the store has no room, the repeated changes wait and are tried again every 10 s, and the API answers meanwhile.

## 5 January 2027: `2c62d4d`

Someone who wrote none of the code ran the campaign once, with the same seeds, while the test suite ran on the same machine.

**The campaign failed: two records kept all 15 promises, and two broke one each.** No row was false, repeated or silently lacking,
no report was late, and no node was named unfairly.

| seed | nodes | strategy | the base's store | windows | revisions | broken |
|---|---|---|---|---|---|---|
| 42 | 300 | auto | kept | 1,216 | 672 | none |
| 43 | 150 | auto | back 7, 130 and 600 s | 1,114 | 588 | none |
| 44 | 150 | auto | wiped; back 45 s | 720 | 188 | **confirmed changes are kept**: a drop got 404 |
| 45 | 150 | path | back 20 and 300 s | 1,143 | 337 | **confirmed changes are kept**: a resume got 409 |

**Mended in `84c4342`: the API answered before the emulator had repeated the lost changes.** The times in both records point to this fault of the system, which was first seen at `7f7f0c4`.
No confirmed change was lost, but a proper request was turned away with a false reason.

- In 44, a drop was sent at 600.5 s, just as a wipe ended. It was told that there was no such query. The query was then submitted again, and ran on.
- In 45, a resume was taken at 822.6 s, and a rollback struck before its answer came. The client sent it again, and was told that the query "was dropped". Yet the
  resume was then repeated, and the query ran. So the client's next resume changed nothing and bore the earlier time, which the checker counts as a second breach.

**The change to the checker is sound, with one small gap.** The old checker was wrong to demand that a dropped query be listed after a wipe. The new one excuses only a drop
that was seen to have taken effect, that a wipe touched, and whose query was then absent. With it, the four records of `8ecfe00` keep every promise; they were judged again, and not rerun.
That drop's record was also doctored in ten ways, and nine were noticed. Among them, the query ran or was paused at the second look, ran at the end, or vanished after a pause or a rollback.
The tenth passes, and should not: any answer without a state, such as a server's error, is taken for "no such query", because the second look's status is not recorded.
The gap and the excuse have both gone since: a dropped query must now be listed after a wipe too.

**The two faults found at `8ecfe00` are mended.** Their stories hold in all 22 variations of the faults and their times. The catalog was the same before and after each loss
of the store in 478 random sequences of changes, among them the one that differed before. These run in virtual time, so they cannot meet the API's fault above.

## 5 January 2027: `8ecfe00`

Someone who wrote none of the code ran the campaign once. An earlier run, at `d6771a3`, was interrupted before it gave any verdict.
The change to `src/` in `a9054df` came later, and is covered above.

**The campaign failed: three records kept all 15 promises, and the fourth broke two.** No row was false, repeated or silently lacking,
no report was late, and no node was named unfairly.

| seed | nodes | strategy | the base's store | windows | revisions | broken |
|---|---|---|---|---|---|---|
| 42 | 300 | auto | kept | 1,213 | 552 | none |
| 43 | 150 | auto | back 7, 130 and 600 s | 1,115 | 602 | none |
| 44 | 150 | auto | wiped; back 45 s | 721 | 211 | **confirmed changes are kept; in order** |
| 45 | 150 | path | back 20 and 300 s | 1,145 | 385 | none |

**Both breaches trace to the checker, which is mended in `2c62d4d`.** A drop was confirmed at 562.2 s, the client saw the query as dropped, and the store was
wiped at 562.8 s. The client's second look found no such query. That was right then, as a dropped query was left out after a wipe. But the checker
judged by the second look alone, so it took the drop for lost, and asked for eight more windows. If that one drop is judged by its first look, the same record keeps every promise.

**The two faults found at `d6771a3` are mended.** Their stories in `tests/stories/test_repeated_orders.py` fail without the fix, and pass with it.
The catalog was also compared before and after each loss of the store, in 371 random sequences of changes. Of those, 260 drew on changes of a table, scheduled drops
and two faults in a row as well. One differed, which is the second case below. The first was found by reading the code. Both are in how the emulator repeats an operator's changes.

- **Mended in `2c62d4d`: a scheduled drop was lost, and the query ran on.** Schedule a drop for 750 s, and replace the query at 605 s, so that its first text ends at 750 s too.
  Crash, pause or roll back the base from 745 s to 755 s. `without` took the end of the first text for the drop, so windows that were not owed were reported from 750 s on.
  A drop at 751 s was kept. With a crash or a pause this fault was older; with a rollback it was new in `8ecfe00`.
- **Mended in `2c62d4d`, and new in `8ecfe00`: a paused query was lost if a wipe struck during a rollback.** Replace a query at 605 s, and pause it at 630 s. Roll the base back by 20 s from
  640 s to 650 s, and wipe it from 645 s to 655 s. The query was gone, and could not be resumed. The lost end of the first text stood after the second text, and `as_new`
  took it for a drop of the name. If the wipe came after the base's return, the query was kept.

## 5 January 2027: a review of `d6771a3`

Someone who wrote none of the code read the fixes up to that commit, and the changes to the tests. They also played 101 random sequences of changes to one query,
with wipes and rollbacks of the base, and compared the catalog before and after each loss. Four differed, in two ways. **Both were faults in how the
emulator repeats an operator's changes after a rollback, and both are mended in `8ecfe00`.** With a crash in place of the rollback, both stories below passed.

- **Mended: a confirmed replacement was lost, and windows were reported as `complete` under the wrong text.** Replace a query at 605 s, pause it at 615 s, resume it
  at 620 s and replace it at 625 s. At 640 s roll the base back by 30 s. The window at 900 s has no row, where the confirmed text gives nine. In the backup the
  first text ends at 750 s, and that is taken for the lost end of the resumed text, which is also 750 s. The last text is then refused, as the name is still running.
- **Mended: an owed window was never reported.** Replace a query that has windows of 300 s at 605 s, and again at 665 s, by texts with windows of 30 s. At 680 s roll the base
  back by 30 s. The end of the second text is repeated as a drop of the name. That cuts the first text short too, so its window at 600 s is lost.

The campaign's operators leave a running query alone for 100 s or more, so they cannot make the first sequence.

| change | finding |
|---|---|
| a weak relay carries under a twentieth of what the others do, where it was under half of the lesser | Four to five times as strict where the others share the load. Where they do not, it is **eased**: 1.9 mJ beside 2.6 and 2,118 mJ failed, and now passes. It still shows that load leaves the weak relay, but no longer that the others share it |
| a node that is cut off calls ever more rarely | Stricter than at `3b79857`: at most 4 late frames, not 19, with the same timing. It passes by a fix, with 17 frames at first and 4 late. The rate falls in one step, after twenty minutes |
| a client looks again 5 s later, if the store was lost during its request | It cannot hide a change that stays lost: the second look must show the state, the text and a time within the request. It is **eased** for "shows at once", as it hides a half-restored catalog. No longer: both looks must now show the same |
| `without_stand_ins` | Sound. It only takes names away, keeps each named source that a pair waits on, and leaves a named end in every unsettled pair. None of 20,000 random cases broke that, and 1,443 of them lost a name. A summary's `excluded` and its rows are both worked out afterwards |

## 5 January 2027: rounds of 30 s, and the new rule on gaps

The campaign has 24 standing listings, six standing summaries and six operators. It also wipes the base's store, and rolls it back. A report that
the store later loses is held to the promises as they stood when it was published. A node may stay excluded only from a window that touches a gap
which ends in a reboot. For summaries the truth is taken over the emulator's `saved.parquet`, which is itself held against the faults.
Seeds 52 to 55 are `--add-to-seeds 10`. Seed 41 had the lighter load, and only listings.

**No row was false, repeated or silently lacking, no report was late, and no node was named or excluded unfairly.**

| commit | seed | nodes | strategy | the base's store | windows | revisions | broken |
|---|---|---|---|---|---|---|---|
| `7f7f0c4` | 41 | 300 | auto | kept | 701 | 402 | none |
| `7f7f0c4` | 42 | 300 | auto | kept | 1,216 | 400 | none |
| `7f7f0c4` | 43 | 150 | auto | back 7, 130 and 600 s | 1,116 | 519 | none |
| `7f7f0c4` | 44 | 150 | auto | wiped; back 45 s | 722 | 204 | none |
| `7f7f0c4` | 45 | 150 | path | back 20 and 300 s | 1,137 | 382 | a resumed query showed as dropped for a moment |
| `37754bf` | 52 | 300 | auto | kept | 1,165 | 699 | none |
| `37754bf` | 53 | 150 | auto | back 7, 130 and 600 s | 1,175 | 1,099 | none |
| `37754bf` | 54 | 150 | auto | wiped; back 45 s | 939 | 198 | **two replacements got 404** |
| `37754bf` | 55 | 150 | path | back 20 and 300 s | 1,104 | 480 | **a confirmed pause became a drop** |

All three come from how the emulator repeats an operator's changes to a store that has lost them.

- **Mended since: a pause became a drop** (55). If a query is paused while the text that it replaced still owes a window, and a rollback loses the pause, the end
  of the old text is repeated as a drop of the name. The query can then never be resumed. A story in `tests/stories/test_repeated_orders.py` now shows that it can.
- **Mended in `84c4342`: the API answered before the changes had all been repeated** (45 and 54). A client may then see, or act on, a catalog that is half restored.
  A client that only looks now looks again 5 s later, if the store was lost during its request. A change that is turned away still counts as a breach.

**The verifier's rule on exclusion** took two gaps for one if they were less than the slowest table's period apart, although the node had logged readings
between them. It now uses the node's own period. It counts the 600 s from the window's end at the earliest. Where a pause outlasts a crash, it
takes the reboot to come at the end of the pause, as it does in the emulator. A referee that takes it to come at the end of the crash rejects such a run.

**The changes to the fault tests since `3b79857`** were read too.

| change | finding |
|---|---|
| a dead child may be polled for 7 s; the overflow is judged in half of its rounds; the crash of a relay moved to another mesh; random plans lost some rounds of 60 s | Eased without need. The old demands are back beside the new ones, and pass |
| a gauge that only crashed is now excluded | As the rule demands, but nothing showed any longer that saved readings count beside a hole. A pause now does |
| attacks, a source that only rebooted, a dead branch, the link, the pools, half the RAM for half the round, plans that differ, a sum that overflows | As strict, or stricter |
| what does not match ends on the path | **Eased** from the burst's first 60 s to its first 30 s. `region` passes the old demand, and `path` fails it |
| the cost of a round leaves out rounds with orders | **Eased.** With them, one forecast is 19% too low, against a limit of 15% |
| the tests of admission have a larger battery, and faster sensors | **Eased.** One query now needs 11,287 J where 10,000 J did, and flags need 57% of a listing's energy, not under half |
| a node that is cut off calls ever more rarely | **Fails**, in its old form and its new: 15 frames in two minutes after half an hour, against 17 at first |

## The outcome before that

**No join or sum that was made in the mesh gave a wrong, repeated or silently lacking row.** One promise of time was broken, and a restored base
lost its lookup tables. Both have been mended. One thing is open. Later commits are covered above.

All records ran with one process for each node, at ten times real time, on a busy machine. In those of the second recorder, three operators
added, replaced and dropped sums, flags and listings. Another client kept changing a lookup table, two asked about the past, and two followed
the stream and MQTT. Beside the scenario's own faults came all six kinds, and SIGKILL, on the relays of the moment. Between 38% and 48%
of the matching pairs were joined in the mesh. The base was killed in every record, and the table says what else befell it.

| commit | nodes | strategy | the base | faults | windows | revisions | broken |
|---|---|---|---|---|---|---|---|
| `025669d` | 151 | auto | paused, cut off | 100 | 2,118 | 1,463 | none |
| `025669d` | 61 | path | paused | 54 | 937 | 728 | none |
| `025669d` | 61 | auto | rolled back, wiped | 57 | 986 | 674 | **a table's change was lost** |
| `77a5c43` | 151 | path | paused, asleep | 88 | 2,133 | 990 | none |
| `77a5c43` | 61 | auto | cut off | 62 | 931 | 598 | **56 reports were late** |
| `9386420` | 151 | path | paused, asleep | 95 | 2,132 | 1,206 | none |
| `9386420` | 61 | auto | cut off | 57 | 930 | 509 | none: the seed that was late, after the fix |
| `9386420` | 61 | auto | rolled back, wiped | 44 | 1,012 | 884 | **a table's change was lost** |

- `tests/outside/`, with seed 31 and 120 nodes at `025669d`, kept every promise in 691 windows.
- Three runs without clients passed the referee at `025669d`, and again at `9386420`: a base that returns with an empty store, one that
  returns with an old store, and 15 queries from all of the SQL.
- In virtual time, 54 runs aimed faults and changes of plan at the ends of rounds, with sums and flags only. Some had bursty air, 30% loss,
  4 KB of RAM or a base that lost its store. No row was wrong. One run named reachable nodes at `025669d`, and does not at `77a5c43`.

The second checker raised other alarms, which were traced to itself. It took a replacement by the same text, which changes nothing, for a lost
one. It rounded an average of exactly 12.70234375 the other way. It dated three drops by a reading of the clock that had not moved since before the
request. And where the store was lost, it asked for rows, questions and a query that had gone with it, the last just before it was submitted again.

**Fixed in `9386420`: a backlog was late.** After 100 s without a base, some seventy windows fell due together. Their answers were worked out
beside the loop, on sandboxes that had yet to start, while the emulator's clock ran on. They came up to 50 s late
([the journal](../decisions/beside-the-loop.md)). The proof is a story in `tests/stories/test_slow_answers.py`, which fails without the fix.

**Fixed since: a lookup table did not outlive the base's store.** After a rollback or a wipe the emulator repeated the lost submissions, but not the tables
that were loaded through the API. After a rollback, windows were then reported afresh as `complete`, **with the table of the backup**, although a change
had been confirmed for them. After a wipe, a query that needed such a table was refused. The emulator now repeats the tables too, in their place among the
submissions. Three faults of the same kind were mended with it: a query that was dropped just after its replacement ran again after a rollback, a paused query could
no longer be resumed, and one that ran by an override was refused. The proofs are in `tests/stories/test_repeated_orders.py` and, with real processes,
`tests/serve/test_lost_store.py`. They were written with the fix, which **no independent record has checked yet**. An operator who restores a backup by hand
cannot backdate a change, so there the limit remains, and the base's notice says so.

**Open: reachable sources are named.** Of the 70 saved trials in `tests/lab/` that have fewer than 900 nodes, 12 failed at `77a5c43` and 14 at
`9386420`. All of them name sources that had a route, and break no other promise. Thirteen of the 14 have bad spells of 1 s. The other, seed 30396,
has plain 15% loss. All are trials that the earlier engine had been mended to pass.

## Changes to the fault tests

The same check read the changes to the fault tests and to the verifier between `80551f9` and `95238ce`.

| change | finding |
|---|---|
| the verifier lets a pair of a `DISTINCT` listing fall silent | **It was too lenient**: a match with any partner excused all of a node's pairs. Now only a pair that has matched is excused |
| the stories of a crash on the path | **They had been eased**, from 2,900 bytes of RAM to 32 KB. They now run with both, and pass |
| a large operand is spread over nodes of 2,900 bytes, and what does not match ends there | No longer true, or demanded: with so little room both operands go on unjoined. The answer is still checked |
| the saboteur only crashes the base | As strict: a wipe or rollback of the base used to be a crash. Its draws are unchanged |
| report numbers form a chain of `follows`, and may jump | As strict, since each stream must also equal the archive |
| `tests/outside/` takes its oracle from the verifier | As strict, but less independent |
| a hole is excused within the longest period, and a lost log for any window up to the node's return | Wider than before in the first, and where another fault delays the return. Both are as the promises are worded |
| `must_last_season = false` in the stories, the soak and the recorder | As strict: it used to be the default |
| the soak shrinks two caches of the plan to 8 entries | Its faults, limits and promises stand. It no longer shows that memory levels off with caches of their real size, which are bounded, and not charged to a node's RAM |
| failed seeds are kept as archives | All 94 are there, and the three that were still failing |
| the test of air time asks for `DISTINCT` pairs | As strict: the same readings, and the same demands |
| three tests of the length of a round are gone | They tested a rule of the old planner. Their four hardest cases were tried: two keep every promise, one is refused for memory, and one is warned of, and names sources as its warning foretells |
| the forecast's story runs twice as long | As strict: the same forecasts must hold further ahead |
| the stories of attacks, NACKs, routes and a change of plan | Their faults and outcomes stand. Only demands on messages that no longer exist are gone |

## The earlier engine

Up to `a704f45`, some twenty-five records of 200 to 400 nodes, seeds 20 to 27 among them, had no wrong or silently lacking row. They found that
replacing a query left up to 60 s in no window, and that a node which had only rebooted could be called `unreachable`. Both were fixed.
One record named three reachable probes as `late`.
