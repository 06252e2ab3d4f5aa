# Bugs: the store

| entry | what went wrong | what the fix cost |
|---|---|---|
| [archive-falls-behind-the-logs](archive-falls-behind-the-logs.md) | A patient question, a cloudburst or another step kept readings from the archive | more fetches for a table that bursts; up to eight questions in memory |
| [archive-holds-up-the-loop](archive-holds-up-the-loop.md) | Polling `/archives`, and a step of a day, held up the loop | an answer may be 0.25 s old |
| [archive-outside-the-store](archive-outside-the-store.md) | A lost machine took the archive, a flipped bit stayed, and a standby rehearsed on none | store version 16; the store and its log each grow by the archive's size |
| [backed-up-edit-undoes-a-later](backed-up-edit-undoes-a-later.md) | A setting that was backed up before its restart undid a later edit | One more file in a restored folder, until its first start |
| [backup-that-cannot-do-its-job](backup-that-cannot-do-its-job.md) | Three kinds of backup exited with 0 and could not be restored whole, and a read-only disk gave none | `--since` takes as long as a restore besides |
| [behind-base-acts-as-current](behind-base-acts-as-current.md) | A restored base answered reads and called receivers from its backup | Pages wait up to 16 s for the journals after a restart, and without limit after a restore |
| [better-copy-leaves-readers-a-gap](better-copy-leaves-readers-a-gap.md) | Going on from a better copy left every reader without the windows between | Those reports are sent again, and the loop waits while they get their new numbers. |
| [confirmed-but-not-journalled](confirmed-but-not-journalled.md) | A restore lost acts, open alarms, questions, audit lines and edited settings, paged finished floods and left alerts firing | A round trip to a gateway for each act and question, and up to 4 MB more in a journal |
| [empty-start-skips-windows](empty-start-skips-windows.md) | After `--start-empty`, readers never got the windows that they lacked | Up to five days of windows are reported afresh, as [after a long outage](../../decisions/long-outage.md). |
| [left-open-in-logs-and-stamps](left-open-in-logs-and-stamps.md) | A first life with no dated record before it, stamps that fall after a wipe, and doubts that are never removed | Nothing: they are open |
| [no-wait-for-an-added-gateway](no-wait-for-an-added-gateway.md) | A restored base did not wait for a gateway that was added after the backup | 6 s after a restore. |
| [old-tables-are-all-decoded](old-tables-are-all-decoded.md) | Every reader decoded every table that had ever been loaded | Damage to a replaced version is found later |
| [pause-forgets-panes](pause-forgets-panes.md) | A query that was paused for over two minutes lost the panes and subtotals that only the base still had | A paused query holds its evidence on disk for one window's length |
| [replay-goes-by-whole-names](replay-goes-by-whole-names.md) | A replay blinded readers, set aside marks and moves that nothing contradicted, and redated all changes once a journal was full | A replay with a misfit plans twice |
| [restore-pages-an-answered-flood](restore-pages-an-answered-flood.md) | A restore paged an acknowledged flood again, and dropped the acknowledgement | A read of the state for each window of a flood |
| [retention-ends-a-long-totals-revisions](retention-ends-a-long-totals-revisions.md) | With `keep_days`, a long total over reports was never revised | up to one window's length of reports |
| [retired-gateways-vouch](retired-gateways-vouch.md) | Retired gateways could vouch for a removed user after a restore | After a restore, named users wait for node 0 |
| [returned-gauge-stays-out-of-old-totals](returned-gauge-stays-out-of-old-totals.md) | A gauge that had returned stayed out of the outage's totals, if a partner had died | Old windows can stay in memory five minutes longer. |
| [stop-during-the-start](stop-during-the-start.md) | A base that was stopped while it started did not exit with 0 | None. In the 0.3 s before the command line has been read, a signal still ends it as it does any program. |
| [undated-life-is-overwritten](undated-life-is-overwritten.md) | A node that rebooted twice before it had the time overwrote what it had logged, and a new one then passed for having lost nothing | A new fact and a verdict on the air, only for such a node; one more round trip; eleven doubt codes on flash |
| [undated-lives-that-were-passed-over](undated-lives-that-were-passed-over.md) | The older of two lives without the time, and a long one with a fast crystal, were never dated. Two more such losses are open | One more reading of its log, for a node with such a life |
| [unzipped-backup-is-set-aside](unzipped-backup-is-set-aside.md) | A standby set a fresh backup's store aside, and fetched all | nothing |
| [upgrade-leaves-things-behind](upgrade-leaves-things-behind.md) | An upgrade left old runs unreadable, added nodes without keys, old clients failing, and a dead gauge out of a join for extremes | a copy of an old store for each command |
| [wipe-forgets-the-start-of-a-flood](wipe-forgets-the-start-of-a-flood.md) | A wipe forgot the matches that had yet to count towards an alarm | A few more windows are fetched. |
| [flipped-type-passes-the-scan](flipped-type-passes-the-scan.md) | A flipped bit that turned text into bytes passed the scan | The scan goes once more through the tables that have text. |
| [copy-moves-the-brokers-bookmark](copy-moves-the-brokers-bookmark.md) | A copy of a base could make the real one skip reports that it had never sent | A backlog is repeated if a later start has written over its spans, or it covers over 20 starts. |
| [waiting-base-lets-two-things-by](waiting-base-lets-two-things-by.md) | A restored base that waited for a gateway answered a question by the old fleet, and let a new gateway misdate a move | No question can be asked until a gateway connects. |
| [late-reader-misses-open-windows](late-reader-misses-open-windows.md) | A reader that came after the run's end lacked the open windows, and was not told | None. |
| [follows-rule-discards-stand-ins](follows-rule-discards-stand-ins.md) | A client that applied the rule on follows discarded every stand-in | One more field, and a step for such programs. |
| [page-is-empty-while-stand-ins-are-made](page-is-empty-while-stand-ins-are-made.md) | A program that paged until an empty page got no reports after a wipe | A poller with a short timeout must try again, as while the base was away. |
| [wipe-hides-a-flood-until-somebody-reads](wipe-hides-a-flood-until-somebody-reads.md) | After a wipe, a flood in an open window raised no alarm until somebody read reports | A simulation with alarm rules now reports open windows afresh after a wipe. |
| [restored-base-turns-away-a-newer-gateway](restored-base-turns-away-a-newer-gateway.md) | A restored base turned away a gateway that was added after its backup | One that was also retired since gets in, until another tells of that. |
| [long-total-makes-status-warn](long-total-makes-status-warn.md) | A total that outlasts keep_days made status warn for ever | None. |
| [standby-follows-a-leap](standby-follows-a-leap.md) | A running standby followed a leap of its clock | None. |
| [ignored-leap-reuses-numbers](ignored-leap-reuses-numbers.md) | After a start with the clock ahead, a restore used numbers again and dropped a move | A start opens its store once more. |
| [first-start-knows-too-little](first-start-knows-too-little.md) | The first start on what a52fd728 had stored missed an unmounted log, or dropped open windows | If that log is lost for good, its link must be deleted by hand. |
| [restored-base-reports-by-the-old-fleet](restored-base-reports-by-the-old-fleet.md) | A restored base bound its windows to the old fleet before a gateway had spoken | With no gateway, such a base makes no reports, and refuses those changes. |
| [replacement-misses-a-lost-move](replacement-misses-a-lost-move.md) | A node that replaced another just after a restore missed that one's lost move | None. |
| [restore-repeats-mqtt](restore-repeats-mqtt.md) | A restored base sent the broker its whole backlog again | One more topic. |
| [wipe-guesses-for-all-readers](wipe-guesses-for-all-readers.md) | A wiped base guessed what its readers had seen, so some missed windows and others got them twice | A reader waits while the windows that it lacks are fetched. |
| [backup-brings-back-discarded-reports](backup-brings-back-discarded-reports.md) | A backup brought back reports that clients had been told to discard, and they never got them again | Those reports are sent again, even if no client had yet heard of the loss. |
| [backup-of-another-run-is-accepted](backup-of-another-run-is-accepted.md) | The backup of another run was accepted, and confirmed changes were lost in silence | One row of the store. |
| [backups-grow-while-syncs-fail](backups-grow-while-syncs-fail.md) | While the store's syncs failed, its backups grew by a whole copy each second | One page is summed for each commit. |
| [base-never-returns-after-a-restore](base-never-returns-after-a-restore.md) | A restore after which the base never returned lost confirmed changes | None. |
| [change-seen-before-it-is-safe](change-seen-before-it-is-safe.md) | A reader could see a change that a loss of the store then took back | Each change first reads the latest hundred questions. |
| [copy-in-a-checkpoint](copy-in-a-checkpoint.md) | A run finished on a store that a `cp` had spoilt | The store is read once more at the end. |
| [log-returns-to-the-first-disk](log-returns-to-the-first-disk.md) | With its disk unmounted, the commit log was made again on the first disk | A base waits for that disk, or for its link to be deleted. |
| [copy-of-a-run-shares-its-mark](copy-of-a-run-shares-its-mark.md) | The store of a copy of the run passed for the run's own | One row of the store, and a new kind of entry in `resume.log`. `run.json` gains `resumed_ms`. |
| [damage-found-by-a-request](damage-found-by-a-request.md) | A request found the store damaged, and the run went on and exited with 0 | Each such request restarts the base, and the tenth failure ends the run. |
| [damaged-index-hides-latest](damaged-index-hides-latest.md) | One flipped bit in an index made the latest reports, and a window's revisions, wrong | As for any damage that a request finds, each `/latest` that meets it gets 500 and restarts the base. |
| [damaged-index-hides-rows](damaged-index-hides-rows.md) | Damage to an index, a query or a lookup table went unnoticed until the next resumption | A restart, and a question about the past, read a whole index: 0.1 s for a season's half a million chunks. |
| [damaged-index-repeats-windows](damaged-index-repeats-windows.md) | One flipped bit in an index of the reports had windows reported twice, or hid them from a query's stream | Each report writes one more row, and reads one for each query that has ever reported. |
| [damaged-row-hides-an-old-window](damaged-row-hides-an-old-window.md) | Damage to a report's number or start hid an open window, and a damaged index misled a wipe | None that could be measured: with three days of 40 queries, a restart searches for 1.8 s and the shelf for 0.2 s, as before. |
| [damaged-store-traceback](damaged-store-traceback.md) | A damaged page of the store gave a traceback | `--resume` reads the whole store once before it starts. |
| [deleted-backups](deleted-backups.md) | Deleting the store's backups ended the run, or made a rollback empty the store | A rollback soon after such a deletion takes less than its `back_s`, which `outages.csv` does not show. |
| [deployment-starts-empty](deployment-starts-empty.md) | A deployment that had lost both copies of its store started empty, with its first queries and tables, and said nothing | It needs a backup, or `--start-empty`. |
| [disk-fills-as-base-starts](disk-fills-as-base-starts.md) | A disk that fills while the base starts counts as a failure of its program | None. |
| [failed-read-fails-the-watch](failed-read-fails-the-watch.md) | A read that the disk failed counted as a failure of the base's program | A copy over the store goes unnoticed for as long as its first page cannot be read. |
| [failed-sync-takes-effect](failed-sync-takes-effect.md) | A change that got 507 took effect after a kill | One more page is written after such an error. |
| [full-store-forgets-confirmed-change](full-store-forgets-confirmed-change.md) | A base that came back to a full disk denied a confirmed query | The API and the console stay away while a store that has lost changes has no room for them. |
| [hot-journal-blocks-resume](hot-journal-blocks-resume.md) | A kill as the base first opened its store left a run that could not be resumed | None. |
| [kill-after-renumbering](kill-after-renumbering.md) | A kill in the midst of a restore made clients lack reports for good | One more synced entry for each restore. |
| [late-refusal-lost-with-the-store](late-refusal-lost-with-the-store.md) | A query that the base had refused after the survey ran again after a restore | The emulator reads one more row in each second that has a commit. |
| [linked-store](linked-store.md) | A store that was a link had no working backups, and no check of its log | The store cannot lie on another disk than its run folder. |
| [log-goes-as-it-is-checked](log-goes-as-it-is-checked.md) | Resuming could fail if a reader closed the store at that very moment | None. |
| [lost-commits-pass-for-a-restore](lost-commits-pass-for-a-restore.md) | A base that lost its own commits in a crash would have passed the verifier | None. |
| [lost-store-takes-back-complete-windows](lost-store-takes-back-complete-windows.md) | After a loss of the store, a complete window can come again as incomplete | None. |
| [mark-ignored-after-a-pause](mark-ignored-after-a-pause.md) | A source that is asked just after a pause takes back what it had vouched for | None in writes. |
| [questions-lost-with-the-store](questions-lost-with-the-store.md) | Questions about the past, and their answers, were lost with the store | A lost answer is paid for twice, and [may come back incomplete](lost-store-takes-back-complete-windows.md). |
| [reader-of-a-restored-store](reader-of-a-restored-store.md) | A reader of a restored store made the base fail as the run resumed | A reader that never ends keeps the base from starting, as a full disk does. |
| [readings-wait-unsaved](readings-wait-unsaved.md) | Readings that had reached the base were only in its memory until the next report | One more commit in such a round, if it brought anything. |
| [refused-text-runs-after-lost-store](refused-text-runs-after-lost-store.md) | After a loss of the store, a text that had been refused ran in place of the confirmed one | Each change writes one more row. |
| [repeated-change-lost-on-a-full-disk](repeated-change-lost-on-a-full-disk.md) | A change that waited for room on the disk was lost if the base crashed | None. |
| [restore-at-the-end-loses-changes](restore-at-the-end-loses-changes.md) | A backup that was restored at the end of a run lost confirmed changes and reports for good | Such a run is longer than its scenario, by ten minutes of mesh time or more. |
| [restore-reports-window-complete-twice](restore-reports-window-complete-twice.md) | After a restore by hand, complete windows were reported again by the backup's texts and tables | A change is confirmed one poll later, up to 25 ms. `resume.log` has a new kind of entry, and holds each lookup table that was loaded. |
| [restore-through-sqlite](restore-through-sqlite.md) | A backup that SQLite itself restored into the running store was never noticed | One read of the store's first page for each event of the base, and for each commit. |
| [restored-backup-meets-stale-log](restored-backup-meets-stale-log.md) | A backup that was restored after a kill met the old store's log, and was spoilt | Each commit writes one more page. |
| [resume-wipes-the-restored-backup](resume-wipes-the-restored-backup.md) | `--resume` deleted the backup that had just been restored | One more sync of `resume.log` for each loss of the store. `run.json` gains `restored_ms`. |
| [rollback-after-a-kill-in-mid-commit](rollback-after-a-kill-in-mid-commit.md) | A rollback of the base lost far more than was asked, if the base had once been killed in the middle of a commit | The emulator reads the last piece again once a second, and makes a full copy of the store after such a kill. |
| [rollback-brings-back-the-replaced-store](rollback-brings-back-the-replaced-store.md) | A rollback after a restore by hand brought back the store that had been replaced | One copy of the store at a restore. |
| [run-ends-with-its-store-behind](run-ends-with-its-store-behind.md) | A run finished while its store was behind, and what it lacked was lost for good | A run with such trouble in its last ten minutes is longer. |
| [sibling-store-displaces-the-log](sibling-store-displaces-the-log.md) | Of two copies that had diverged, the later won | Two syncs at each start. |
| [slow-client-loses-windows](slow-client-loses-windows.md) | A wipe took windows from a client that was behind another and had no stream open | Two parameters, one endpoint, and two more parts in `clients.cursor`. |
| [store-deleted-while-running](store-deleted-while-running.md) | A store that is deleted under the running base takes the whole run with it | Two `stat` calls for each event of the base. |
| [store-swapped-as-the-base-starts](store-swapped-as-the-base-starts.md) | A store that was replaced while the base was starting was never made good | Each start reads the write-ahead log twice more. |
| [subscriber-loses-rows-in-a-wipe](subscriber-loses-rows-in-a-wipe.md) | A wipe takes the rows of reports that the broker holds for a subscriber | One more request for each report, or for each batch of them. |
| [whole-copy-uses-numbers-again](whole-copy-uses-numbers-again.md) | After a whole copy of a stopped run was put back, report numbers and ids were used again | After `--resume`, numbers and ids have 16 digits. |
| [wipe-takes-unread-reports](wipe-takes-unread-reports.md) | A wipe of the base took reports that nobody had read, and ended the revisions of incomplete windows | The windows are fetched twice, as far back as the logs reach. |
| [wipe-trusts-what-was-sent](wipe-trusts-what-was-sent.md) | A wipe still took windows from a client that was cut off, frozen, slower than another, or yet to read | A watching client makes up to one request a second, and a quiet stream carries a comment every second, not every five. `clients.cursor` has a new form; an old one counts as 0. `run.json` may have `outlived_wipe`. |
| [wiped-base-never-reports-owed-windows](wiped-base-never-reports-owed-windows.md) | The windows from a wipe of the base until two minutes after it reached nobody | The skipped windows are fetched from the logs, which takes air. |
| [write-over-is-not-synced](write-over-is-not-synced.md) | After a failed sync, a power cut brought back a refused change, or spoilt the store | One more sync after such an error. |
| [second-loss-after-a-rebuild](second-loss-after-a-rebuild.md) | A second loss just after a rebuild showed a reader no reports, or killed the base | One more `stat` for each connection. |
| [long-alarm-loses-its-history](long-alarm-loses-its-history.md) | An alarm that had outlasted `keep_days` lost its raising as it ended, so its CAP all-clear referred to nothing | Its events stay until its end is old. |
| [clock-leap-empties-the-store](clock-leap-empties-the-store.md) | A leap of the clock made retention remove recent reports, readings and the audit log | Nothing is removed while no node is heard. |
| [backup-of-an-edited-folder-cannot-start](backup-of-an-edited-folder-cannot-start.md) | A backup of an edited folder succeeded, and no base could start on it | A folder with a mistake in it gives no backup until that is put right, and nor does one whose log's disk is away. |
| [backups-at-once-overwrite-each-other](backups-at-once-overwrite-each-other.md) | Two backups to one name both succeeded | A kill between those two calls leaves an empty file, which `restore` refuses. |
| [battery-after-restore-undoes-a-move](battery-after-restore-undoes-a-move.md) | A new battery after a restore undid a confirmed move | None. |
| [both-copies-old-go-unnoticed](both-copies-old-go-unnoticed.md) | A base whose whole store had gone back served as if it were current | A gateway writes its deposit every ten minutes. |
| [epoch-from-the-future](epoch-from-the-future.md) | After one start with a clock far ahead, no restored base could use the gateways | While epochs are ahead of the calendar, of two bases that both run, a gateway obeys the one that it meets last. |
| [failed-checkpoint-drops-its-batches](failed-checkpoint-drops-its-batches.md) | A round whose commit failed lost its batches | They wait in memory for as long as the disk is full. |
| [first-backup-brings-back-no-windows](first-backup-brings-back-no-windows.md) | A backup from before the first start brought back no windows | A deployment that is moved by a backup before it has ever run reports windows from before its nodes were on. |
| [killed-backup-and-restore](killed-backup-and-restore.md) | A killed backup left its draft, and a killed restore blocked the next | None. |
| [late-mount-destroys-the-surviving-log](late-mount-destroys-the-surviving-log.md) | A restored base destroyed the surviving log when its disk was mounted late | A displaced file takes up room until it is deleted. |
| [many-starts-let-an-old-store-win](many-starts-let-an-old-store-win.md) | After many starts, an old store displaced the good commit log | One migration, and about 90 bytes for each life, of which a start has one or two. |
| [new-deployment-removes-unasked](new-deployment-removes-unasked.md) | A new deployment removed its reports after 400 days, which nobody had chosen | A new deployment's store grows until its operator sets `keep_days`. |
| [old-report-rests-on-a-question](old-report-rests-on-a-question.md) | A report that `a52fd728` had counted from a question's readings could not be read | None for other reports. |
| [overlapping-exports-cut-the-file](overlapping-exports-cut-the-file.md) | Of two exports to one file, the first gave its name to the second's draft | None. |
| [repeated-query-misdates-a-fleet-change](repeated-query-misdates-a-fleet-change.md) | A repeated query put off a change of the fleet that came back from a gateway | None. |
| [restore-with-the-log-loses-users](restore-with-the-log-loses-users.md) | A restore lost every user, though the commit log had survived | With a surviving log the restored store is always rebuilt, where a short gap was replayed. |
| [retention-gives-up-a-young-window](retention-gives-up-a-young-window.md) | Retention gave up a window that had only just ended | The evidence for windows that wait for a retired node stays for up to a window and a day longer. |
| [retention-removes-a-fresh-notice](retention-removes-a-fresh-notice.md) | Retention removed the notice of a rebuild within a minute | One more commit at a start that has such a notice. |
| [returning-fleet-change-drops-first-queries](returning-fleet-change-drops-first-queries.md) | A change of the fleet from a gateway made a base forget its first queries | The loop waits for those plans. |
| [scan-dies-unnoticed](scan-dies-unnoticed.md) | An unforeseen error ended the scan of the store for good | None. |
| [upgrade-inside-a-wipe](upgrade-inside-a-wipe.md) | A run that `fc189c9` left inside a wipe or a rollback could not be upgraded | After such a wipe, windows that start less than two minutes after the run stopped are not reported. |
| [upgrade-is-stopped-by-an-old-query](upgrade-is-stopped-by-an-old-query.md) | One query that is now refused stopped every resume | None for new texts. |
| [upgrade-refuses-a-table-called-gateway](upgrade-refuses-a-table-called-gateway.md) | A run with a sensor table called `gateway` could not be opened | None. |
| [announcer-dies-unnoticed](announcer-dies-unnoticed.md) | A base went on without its announcer | None. |
| [backup-of-a-stale-standby-passes](backup-of-a-stale-standby-passes.md) | A backup of a standby that had hung lacked what was confirmed | A backup of one of several bases needs a quorum of etcd. |
| [copied-member-folder-votes](copied-member-folder-votes.md) | A member voted on a copy of etcd's own folder | None of its own. |
| [etcd-quota-stops-the-bases-for-good](etcd-quota-stops-the-bases-for-good.md) | etcd's quota would have stopped the bases for good | While only one base is up, the log can fill the disk. |
| [etcd-variable-costs-a-member-its-data](etcd-variable-costs-a-member-its-data.md) | A variable in the shell cost a member its data | A damaged member is replaced a few seconds later. |
| [first-machine-confirms-alone](first-machine-confirms-alone.md) | The first of three machines confirmed changes alone | After `standby init` there is no service until a second base runs. |
| [going-alone-shuts-out-the-gateways](going-alone-shuts-out-the-gateways.md) | The last of three bases shut its gateways out | `serve` edits `service.toml` once. |
| [new-standby-with-commit-log-never-joins](new-standby-with-commit-log-never-joins.md) | A new base with `--commit-log` never copied a store | None. |
| [old-disk-votes-beside-a-restarted-member](old-disk-votes-beside-a-restarted-member.md) | A member on an old disk voted beside one that had restarted | While one machine is down, a restart of a second stops the service until the first is started, replaced or declared lost. |
| [replacement-asks-only-one-base](replacement-asks-only-one-base.md) | A new base asked only one other for its store | None. |
| [restore-passes-over-the-surviving-log](restore-passes-over-the-surviving-log.md) | A restore said nothing of a log that had survived | None. |
| [standby-init-leaves-records-behind](standby-init-leaves-records-behind.md) | `standby init` left the MQTT cursor and the audit log on one machine | The store grows by the audit log. |
| [standby-units-overwrites-edits](standby-units-overwrites-edits.md) | `standby units` overwrote an edited unit | To get a whole new unit, delete the old one first. |
| [status-is-well-with-a-member-cut-off](status-is-well-with-a-member-cut-off.md) | `standby status` exited with 0 while a member was cut off | A deployment with a gateway on a serial port no longer gets exit code 0, since that machine cannot be lost. |
| [stuck-learner-keeps-the-third-machine-out](stuck-learner-keeps-the-third-machine-out.md) | A learner that never started kept the third machine out | If two machines join at once, a slow one may have to begin again. |
| [abandoned-log-lets-a-removed-user-in](abandoned-log-lets-a-removed-user-in.md) | A log that the base had gone on without let a removed user in | One more small file in the folder. |
| [lost-column-undoes-a-correction](lost-column-undoes-a-correction.md) | A lost change of a column undid a later correction | Such a move waits for a gateway. |
| [revived-query-vetoes-a-fleet-change](revived-query-vetoes-a-fleet-change.md) | A query that a restore revived kept a change of the fleet from coming back | That query is paused. |
| [new-gateway-misdates-a-fleet-change](new-gateway-misdates-a-fleet-change.md) | A gateway that was added after a restore put off a lost change of the fleet | With a query of `nodes`, that waits for a gateway. |
| [lost-move-undoes-a-later-move](lost-move-undoes-a-later-move.md) | A lost move undid a later move back | A move that changes nothing is a commit. |
| [new-having-after-a-battery-change-cuts-long-totals](new-having-after-a-battery-change-cuts-long-totals.md) | A new battery and then a new HAVING cost a long total its earlier panes | The evidence of the windows that are under way is stored once more at each such change. |
| [old-backup-drops-users-silently](old-backup-drops-users-silently.md) | An earlier release's backup came back with no users, and no word of it | With such a backup and such a log, users still need `--keep-users`. |
| [removed-user-acts-before-the-receipt](removed-user-acts-before-the-receipt.md) | A user whose removal was lost changed a table before a gateway connected | Proper changes from those minutes are named too. |
| [retired-gauge-cuts-the-others-long-totals](retired-gauge-cuts-the-others-long-totals.md) | Retiring one gauge cost the others their long totals | A retired source's evidence has a new key, to which a start copies what an older store has. |
| [second-fleet-change-discards-slices](second-fleet-change-discards-slices.md) | A second change, or a restart, took back inherited slices | The slices of the windows under way are stored again at each change. |
| [second-restore-forgets-what-was-lost](second-restore-forgets-what-was-lost.md) | A second restore was not told what the first had lost | None. |
| [second-upgrade-removes-all-users](second-upgrade-removes-all-users.md) | After going back to the earlier release, the next upgrade removed every user | None. |
| [table-load-discards-slices](table-load-discards-slices.md) | Loading a table discarded the slices of gauges that it did not touch | As for [a new text](new-having-after-a-battery-change-cuts-long-totals.md). |
| [upgraded-standbys-never-serve-again](upgraded-standbys-never-serve-again.md) | Three bases that were upgraded together never served again | None. |
| [second-founding-loses-to-old-members](second-founding-loses-to-old-members.md) | After a second founding, the old members of etcd outvoted the new one | None. |
| [standby-lost-leaves-one-voter](standby-lost-leaves-one-voter.md) | `standby lost` could leave one machine as the only voter | None. |
| [restored-base-starts-without-its-logs-disk](restored-base-starts-without-its-logs-disk.md) | A base that was restored before its log's disk was mounted started on the old backup | On a machine that lacks that disk, the link must be deleted before the first start. |
| [failed-move-deletes-the-log](failed-move-deletes-the-log.md) | A move of the commit log that failed left no log | A move within one disk needs room for both logs. |
| [large-fleet-change-empties-the-deposit](large-fleet-change-empties-the-deposit.md) | One large change of the fleet took all others from the gateways | Each change is compressed once more for each receipt. |
| [new-commissioning-date-drops-windows](new-commissioning-date-drops-windows.md) | A new season dropped the windows under way | One row of the store. |
| [restore-with-the-log-loses-audit-and-mqtt-cursor](restore-with-the-log-loses-audit-and-mqtt-cursor.md) | A restore with a surviving log lost the audit log's last lines, and repeated reports to the broker | Two more commits for each change, and one for each batch of reports that the broker takes. |
| [full-disk-ends-the-base](full-disk-ends-the-base.md) | An active base whose disk had filled exited, and did not stand by | None. |
| [disk-from-before-founding-runs-alone](disk-from-before-founding-runs-alone.md) | A machine that went back to before it had standbys ran alone | The others lose their gateway once, for seconds. |
| [new-log-displaces-a-moved-one](new-log-displaces-a-moved-one.md) | A restored base began a new log where its old one had yet to be mounted | One more step to replace a disk. |
| [snapshot-reports-by-the-old-fleet](snapshot-reports-by-the-old-fleet.md) | After a snapshot, a base reported by the old fleet (open in part) | Up to 10 s at a start, if a gateway is down. |
| [paused-member-waits-on-a-stale-report](paused-member-waits-on-a-stale-report.md) | A member of etcd could wait for a machine that had since died | None. |
| [proxy-passes-for-a-machine](proxy-passes-for-a-machine.md) | Behind a proxy, temporary tokens were never renewed | A second to probe a frozen process. |
| [empty-start-reports-by-the-first-fleet](empty-start-reports-by-the-first-fleet.md) | After `--start-empty`, windows lacked a gauge that had been added | No reports until a gateway connects. |
| [stale-log-skips-the-wait-for-a-gateway](stale-log-skips-the-wait-for-a-gateway.md) | So they did when one of several bases was restored with its old log | The same. |
| [wipe-repeats-final-windows](wipe-repeats-final-windows.md) | After a wipe, all readers got final windows again, some with fewer rows | A stand-in is replaced only once it is complete. |
| [store-grows](store-grows.md) | A node that is gone, and is not retired, makes the store grow past `keep_days` | Open. |
| [export-drops-its-header](export-drops-its-header.md) | After a wipe, an export lacked a stand-in and did not say so | None. |
| [wipe-waits-for-a-reader](wipe-waits-for-a-reader.md) | A wipe's open windows waited for a reader, and then came out of turn | The first new windows wait, within their deadline. |
| [memory-snapshot-keeps-its-vote](memory-snapshot-keeps-its-vote.md) | A machine that was taken back with its memory kept its vote (open in part) | A write a second for each member. |
| [restored-audit-lacks-a-middle-term](restored-audit-lacks-a-middle-term.md) | A restored audit log lacked another base's term | The file is written anew. |
| [stream-serves-old-numbers](stream-serves-old-numbers.md) | After reports got new numbers, the stream served the old ones, and a consumer looped on one | None. |
| [events-name-old-numbers](events-name-old-numbers.md) | After reports got new numbers, the events of alarms named reports that gave 404 | That commit reads every event. |
| [retention-drops-a-long-totals-panes](retention-drops-a-long-totals-panes.md) | Under retention, a total that began at once lost its first days at each restart | What was fetched stays as long as its reports. |
| [upgrade-leaves-the-audit-in-its-file](upgrade-leaves-the-audit-in-its-file.md) | After an upgrade, a restore with the log lost the audit lines of the old release | One commit at the first start. |
| [two-members-give-way-to-each-other](two-members-give-way-to-each-other.md) | Two restarted members gave way to each other for 50 s | None. |
| [new-given-query-gives-way](new-given-query-gives-way.md) | A query that was new in `queries.sql` stopped when a gateway's journal came | It begins again two minutes later. |
