# Checks

| entry | what it found | what the fix cost |
|---|---|---|
| [drawn-workloads](drawn-workloads.md) | Of 260 drawn workloads, four that were admitted broke a promise | None. |
| [trials-of-the-audit](trials-of-the-audit.md) | Of the nine large seeds that were late at `fc189c9`, seven still are | The suite takes several minutes longer. |
| [2027-01-05](2027-01-05.md), [2027-01-06](2027-01-06.md) | Records of clients under faults, held against each promise, and reviews of changed tests | |
| [2027-01-08-answers](2027-01-08-answers.md) | Gaps and changed tables held in 213 drawn runs. The importer misread eight kinds of file, and three kinds of tie were admitted | Those files are refused, or read rightly. |
| [2027-01-08-store](2027-01-08-store.md) | The two copies held through 789 kills and 4,296 flipped bits, but for one. A log on a second disk could be lost or passed over in three ways, and a backup could fail or lack a certificate | A change to a run waits for the emulator's log again. |
| [2027-01-08-promises](2027-01-08-promises.md) | Records of clients under faults, up to 900 nodes and on a deployment, broke promises only where both copies of the store were lost. A deployment then started empty, and a base could crash as it started | Such a deployment needs a backup, or `--start-empty`. |
| [2027-01-08-newcomer](2027-01-08-newcomer.md) | A first result in 2 min 24 s, and eight places where the manual or the output left a newcomer guessing | None. |
| [2027-01-08-together](2027-01-08-together.md) | The standby, gateways, the fleet, retention and alarms, tried together. A superseded base still called out, and a long alarm lost its history | None to speak of. |
| [2027-01-08-power-cuts](2027-01-08-power-cuts.md) | Three bases on separate machines lost nothing in 18 faults, 14 of them power cuts. No window of 900 nodes took over 19 s | None. |
| [2027-01-08-audit](2027-01-08-audit.md) | Changes to the fleet and faults of gateways gave the documented answers in 46 drawn runs, but a gauge's swap shortens a total. A leap of the clock made retention empty the store and the audit log | Nothing is removed while no node is heard. |
| [2027-01-08-strictness](2027-01-08-strictness.md) | A loosened census hid that batches are charged for less RAM than they hold. Three changes to the recorder are looser, and one to the drill is unexplained | Two known issues. |
| [2027-01-08-combinations](2027-01-08-combinations.md) | Rolling joins, zones, water days, leavers and exports, tried together. A replaced gauge made one complete count wrong, lost its panes and its station's code, and a digest hid a dead sensor | A dead sensor adds a few bytes to an answer. |
| [2027-01-08-zones](2027-01-08-zones.md) | Records with zones, rolling joins, retirements, water days and alarms across failovers. A change of the fleet never ended while tables were being loaded, and a member of etcd kept its vote on copied files | None to speak of. |
| [2027-01-08-strictness-2](2027-01-08-strictness-2.md) | Three files of tests had lost cases, which all still hold. The verifier is lenient about leavers, and about totals of several days | None. |
| [2027-01-09-last](2027-01-09-last.md) | The drill at 900 nodes, and records of a deployment, retention, thaws and upgrades. A submission that had been given up on undid a later drop | A drop waits for a submission of the same query. |
| [2027-01-09-reading](2027-01-09-reading.md) | A faster proof made a rolling sum wrong after a short hole in a log, and the rule for ties misordered intervals. No changed test is laxer | None. |
| [2027-01-09-upgrade-with-standbys](2027-01-09-upgrade-with-standbys.md) | Three bases of `a52fd728` were upgraded, in turn and all at once | None. |
| [2027-01-09-bugs](2027-01-09-bugs.md) | 76 new bugs, before and after the listed ones were mended. No row of the last records was false or repeated | Each bug has its own entry. |
| [2027-01-09-thousand-seeds](2027-01-09-thousand-seeds.md) | 16 of 1,008 drawn combinations failed, for four causes | Each has its own entry. |
| [2027-01-09-alarms](2027-01-09-alarms.md) | Five receivers were told of six floods through ten failovers, and the console came through those, restarts and HTTPS | None. |
| [2027-01-09-more-bugs](2027-01-09-more-bugs.md) | 62 more bugs. No row of the records was false or repeated | Each bug has its own entry. |
| [2027-01-09-fourth-checks](2027-01-09-fourth-checks.md) | 23 more bugs, one of them with false totals | Most have their own entry. |
| [2027-01-09-last-seeds](2027-01-09-last-seeds.md) | None of 59 small trials was late, and one of 6 hard ones was | None. |
| [2027-01-09-fifth-checks](2027-01-09-fifth-checks.md) | 41 more bugs, 11 of them caused by fixes. Most were in alarms, imports and restores | Each has its own entry, or is in that of the fix. |
| [2027-01-10-sixth-checks](2027-01-10-sixth-checks.md) | 25 more bugs, 12 of them caused by fixes. One was a false total | Each has its own entry, or is in that of the fix. |
| [2027-01-10-imports-and-ties](2027-01-10-imports-and-ties.md) | 241 imports and 424 queries. Titles gave files to the wrong station, late lines stopped an import, one rank varied, and two forms that the release answered were refused | The importer has 60 lines more. |
| [2027-01-10-all-clears](2027-01-10-all-clears.md) | 20 of 116 stories ended in a false all-clear, most of them off a table. The swarm seldom notices an alarm that never clears | Most were mended. Five known issues are left. |
| [province-on-the-wall-clock](province-on-the-wall-clock.md) | Where the time goes at 10,000 nodes. Rows were exact, but under damage the base's loop is full | Listed as `province-overloads-the-base`. |
| [province-with-three-bases](province-with-three-bases.md) | Its minutes of damage, with 200 clients and the active machine lost. Reports named reachable nodes, and the base was full. A profile halved the cost of polling, but the drill showed no gain | Still listed as `province-overloads-the-base`. |
| [2027-01-10-losses-of-the-disk](2027-01-10-losses-of-the-disk.md) | Ten bugs in the gateways' journal and in epochs. One brought removed users back for good. Two limits had no proof | A gateway writes its flash after each round's reports. Two are known issues. |
| [2027-01-10-redesigns-together](2027-01-10-redesigns-together.md) | The whole suite on the merged redesigns, and the doubts that have no test | Three failures, mended. |
| [2027-01-10-second-redesigns](2027-01-10-second-redesigns.md) | The whole suite on the next redesigns, what held each aim back, and the doubts that have no test | One wrong answer, fixed. Two gains are switched off. |
| [2027-01-10-keys-and-clocks](2027-01-10-keys-and-clocks.md) | Rolling minima and maxima lacked rows, and a rating in a `CASE` gave an all-clear. A false time outlived its teller, and outsiders could drain a battery | Such a rating needs `covers`. One drain is a known issue. |
| [2027-01-10-derived](2027-01-10-derived.md) | Queries over reports gave two wrong answers, after a change of a table or of a text. Under drawn faults their rows and alarms held | A window from before an input's new column is a hole. `verify` faults that, which is a known issue. |
| [2027-01-10-desk](2027-01-10-desk.md) | A marked window gave an all-clear, the archive overlooked a deleted file, a rehearsal missed storms, and takeovers were cold. Two changed checks were weaker | Five are mended. A mark leaves a gap in a long total. |
| [2027-01-10-third-redesigns](2027-01-10-third-redesigns.md) | The whole suite and fresh seeds on the latest redesigns, where each aim stands, and the doubts that have no test | |
| [2027-01-10-deleted-tests](2027-01-10-deleted-tests.md) | Whether the thirteen deleted files of tests left a behaviour untested. Six tests are back | They had hidden two bugs. One is fixed, and one is a known issue. |
| [2027-01-10-guide-and-old-programs](2027-01-10-guide-and-old-programs.md) | By the guide, a first alarm came 201 s after a fresh clone. The commands and programs of `cdc81c10` work, or the changelog has the step | None. |
| [2027-01-10-the-field](2027-01-10-the-field.md) | Collisions, drift and thefts on fresh seeds: no wrong row, but a tenth of the drawn trials are late | False stamps went without their doubt, and rations split a mesh by its keys. Both are fixed |
| [2027-01-10-last-record](2027-01-10-last-record.md) | Eight records of a deployment, six of them with 900 nodes. Standbys gave a partial status as whole, a mark and a move blanked a query over reports, and takeovers made reports late | The first two are fixed. The last is a known issue. |
| [2027-01-10-where-the-aims-stand](2027-01-10-where-the-aims-stand.md) | Each aim against its last figure, the whole suite after the rename, and what was not measured | |
| [2027-01-10-fixes-to-data](2027-01-10-fixes-to-data.md) | The fixes to backups, the archive and the journal, with an upgrade and a lone base: three finds, all fixed |
| [2027-01-10-fixes-to-alarms](2027-01-10-fixes-to-alarms.md) | Six finds: false all-clears, a false page and a gauge left unwatched. Five are fixed | A side column that `covers` does not name is now tried, and more stored rules are found to contradict their filter. |
| [2027-01-10-fixes-to-answers](2027-01-10-fixes-to-answers.md) | The fixes to marks, readers, ties and imports: two new bugs, and a checker that had been eased |
| [2027-01-10-fixes-to-logs-and-changes](2027-01-10-fixes-to-logs-and-changes.md) | Four ways in which readings logged without the time were still never dated, of which two are fixed. Changes of tables, marks and the fleet held across each other and a restart | One more reading of its log, for a node with such a life |
| [2027-01-10-fixes-to-receivers](2027-01-10-fixes-to-receivers.md) | The fixes had brought three bugs: a copy of a backup ended live alerts, a draft overwrote a colleague's rule, and the console denied an alarm that had been open. No sender can fix `brief-alarm-fires-on` | All three are fixed. A lost alarm's alert fires for as long as no node is heard. A repeat that the drill excuses is a known issue |
| [2027-01-10-after-the-first-fixes](2027-01-10-after-the-first-fixes.md) | What the first fixes to `9ef89c69` have left open, and what nobody has tried | |
