# Journal

One entry for each key decision: the problem and how it showed, what was tried, what failed, and why one
option was chosen. Figures belong to the commits that the entries name; the README has the present ones.
An entry whose design has since been replaced says so in its first line.

Some figures are from scenarios that came with the Flood Authority's requirements, and are not in this repository.
`tarrow` is the main one, much like the preset `storm`; `creek` and `valley` are small meshes. The *referee* is
the checker that came with them, written apart from `meshjoin verify`.

| the engine | |
|---|---|
| [first-end-to-end.md](first-end-to-end.md) | the version that later ones are measured against |
| [path-join.md](path-join.md) | one join operator, on the collection path |
| [due-joins.md](due-joins.md) | joins that outlast a round, and series that outlast a lost one |
| [node-states.md](node-states.md) | one table for the states of a round at a node |
| [tree-search.md](tree-search.md) | choosing the tree |
| [dissemination.md](dissemination.md) | the query plan in every node's flash |
| [redesign.md](redesign.md) | the second engine, and why it was at first held back |
| [self-repair.md](self-repair.md) | routing round failures, and where that was too slow |
| [fixed-round.md](fixed-round.md) | one round length, which trouble never changes |
| [scheduler.md](scheduler.md) | one scheduler for the air near the base |
| [floods.md](floods.md) | flooded requests, and roll calls that carry one |
| [lateness.md](lateness.md) | why windows were late, and what fails without each mechanism |
| [bands.md](bands.md) | what keeps readings at home, and what proves a window complete |
| [placement.md](placement.md) | when a path, a region or a centroid beats the base |
| [admission.md](admission.md) | refusing what would not fit, and only that |
| [joined-in-mesh.md](joined-in-mesh.md) | counting the pairs that a battery node joined |
| [waves.md](waves.md) | gathering a round into full frames |
| [trains.md](trains.md) | one acknowledgement for a packet |
| [trust.md](trust.md) | and none for a round |
| [rosters.md](rosters.md) | naming sources and routes in next to no bits |
| [retries.md](retries.md) | hop by hop against end to end |
| [coding.md](coding.md) | a minute of readings in three bytes |
| [routes.md](routes.md) | spreading the load over the base's neighbours |
| [repair.md](repair.md) | finding a way round damage in time |
| [calls.md](calls.md) | fetching readings with no route down |
| [bursts.md](bursts.md) | links that fail for a second at a time |
| [necks.md](necks.md) | when damage leaves one way through, and where repair then failed |

| around it | |
|---|---|
| [strict-sql.md](strict-sql.md), [query-evaluation.md](query-evaluation.md) | the SQL front end, and its three evaluators |
| [fidelity.md](fidelity.md) | checking that sqlglot has read a query as DuckDB does |
| [pushdown.md](pushdown.md) | any SELECT: proving which readings can stay at home |
| [sandbox.md](sandbox.md), [answers.md](answers.md) | DuckDB at the base: its limits, its speed, and which rows are in doubt |
| [beside-the-loop.md](beside-the-loop.md) | a slow query must stop neither the radio nor another query |
| [absences.md](absences.md) | why a long crash cannot be told from lost flash |
| [scheduled-mac.md](scheduled-mac.md), [mesh-time.md](mesh-time.md) | the emulated radio, and time among real processes |
| [process-memory.md](process-memory.md), [cluster.md](cluster.md) | 1,000 processes, on one machine and on several |
| [simulation-speed.md](simulation-speed.md) | where the time of a simulation goes |
| [verifier.md](verifier.md), [swarm.md](swarm.md), [double-counts.md](double-counts.md), [one-judge.md](one-judge.md), [soak-and-census.md](soak-and-census.md) | checking the promises |
| [odd-trials.md](odd-trials.md) | uneven sampling, unusual SQL and long absences in the swarm |
| [saved-seeds.md](saved-seeds.md) | keeping failed seeds safe from changes to the generator |
| [first-minutes.md](first-minutes.md) | how soon and how steadily `make run` shows results |
| [import.md](import.md) | field data that does not fit a node |
| [verifying-any-query.md](verifying-any-query.md) | the truth of summaries, and of queries that change while they run |
| [serving.md](serving.md), [console.md](console.md) | the API and the console |
| [backups.md](backups.md), [resume.md](resume.md) | a base that loses its disk, and a run that is killed |
| [past.md](past.md) | questions about the past, beside the live windows |
| [replays.md](replays.md) | turning replays away when the nonce does not come from the clock |
| [store.md](store.md) | a store that grows all season |
| [lost-writes.md](lost-writes.md) | a store that fills up, is wiped or is restored |

## Bugs

One entry for each: how it showed, its cause, the fix and its test. Those that are still open are among the README's [known issues](../README.md#known-issues).

| entry | what went wrong | what the fix cost |
|---|---|---|
| [awake-followers-are-not-priced](awake-followers-are-not-priced.md) | Probes that one query kept awake sent their readings for another, and admission took them to sleep | None for the scenarios and presets that were priced again. A follower that is only woken by another query's weather is still not counted for this one. |
| [bad-window-ends-query](bad-window-ends-query.md) | One window's division by zero ended a query for good | Reports gain `failure`, queries lose `suspended`, and the store's schema is version 3, so an older store is refused, and left as it is. A query that always overruns spends 15 s of one core on each window, and is itself late if they come faster than that. |
| [broken-disk-on-one-machine-ends-the-run](broken-disk-on-one-machine-ends-the-run.md) | A broken disk on one machine of a cluster ended the whole run |  |
| [burst-energy-is-not-priced](burst-energy-is-not-priced.md) | Gauges that burst whenever it rained emptied a relay within the season | A query with no filter pays for a cluster that bursts all season. Several clusters that burst as often are still not priced. |
| [burst-suspends-admitted-query](burst-suspends-admitted-query.md) | A join was admitted whose rows overflowed in the very burst that the scenario declared | Such a join needs a shorter window. Pricing a query over a table that can burst takes two more calls of the sandbox for each join. Two clusters that burst at once can still overflow a window, which is then reported as incomplete with the reason. |
| [chained-aggregate-fails](chained-aggregate-fails.md) | The checks on a query overlooked the column before the dot of a chained call |  |
| [change-after-the-end](change-after-the-end.md) | A text that was still being planned as the run ended was confirmed, though the folder was written |  |
| [cli-tracebacks](cli-tracebacks.md) | Bad input to a command gave a traceback, and the exit code of a refusal | A file of SQL that is not UTF-8 is refused, where its text used to be changed in silence. |
| [console-old-no-matches](console-old-no-matches.md) | The console showed a dropped text's "No matches" for the query that took its name | After a replacement or a new table, a dry query shows "No data yet" until its first new window. |
| [corrupt-answer-crashes-base](corrupt-answer-crashes-base.md) | One query's corrupt answer took the base down | One more pass over each answer, inside the sandbox. |
| [corrupt-record-wrong-total](corrupt-record-wrong-total.md) | A damaged record in a log passed for a pause, so a total lacked its reading and was not provisional | A source with a damaged record is excluded from the summaries of that window. |
| [cwd-on-import-path](cwd-on-import-path.md) | A Python file in the working folder was run by processes that hold the key and the tokens |  |
| [damaged-store-traceback](damaged-store-traceback.md) | A damaged page of the store gave a traceback | `--resume` reads the whole store once before it starts. A restart of the base alone does not. A stored answer is 4 bytes longer, and a report up to 7. A base that reads a damaged report stops. Each commit writes one more page, and a store that was edited by hand is refused. |
| [deep-expression-crashes-base](deep-expression-crashes-base.md) | A chain of 400 casts passed planning, and then killed the base | A query that is nested more deeply is refused. |
| [dense-mesh-never-settles](dense-mesh-never-settles.md) | Where a hundred nodes all heard each other, the roll was called every 4.6 s for ever | If two calls in a row are lost in busy air, the third comes 4.6 s later than it did. |
| [distinct-collate-duplicates](distinct-collate-duplicates.md) | A `DISTINCT` listing published two spellings of one value | Those queries are refused, with what to write instead. |
| [drawn-workloads](drawn-workloads.md) | Of 260 drawn workloads, four that were admitted broke a promise |  |
| [excluded-node-in-hopping-total](excluded-node-in-hopping-total.md) | No fast test noticed when an excluded node was left in a hopping total |  |
| [fault-suspends-query](fault-suspends-query.md) | A sleeping probe made a sound summary fail, and that ended the query |  |
| [filtered-stream-hides-lost-reports](filtered-stream-hides-lost-reports.md) | A client of one query could not tell that reports had been lost, and got rows twice | One more field in each report, and in the store. |
| [force-deletes-foreign-folder](force-deletes-foreign-folder.md) | `--force` deleted folders and files that no run had written | Notes that are kept in a run's folder must be moved out before it can be replaced. |
| [force-deletes-live-run](force-deletes-live-run.md) | `--force` deleted the folder of a run that was still going |  |
| [fragments-caches-are-not-charged](fragments-caches-are-not-charged.md) | The caches of `Fragments` are charged to no pool, and that is no bug |  |
| [frame-counters-reset](frame-counters-reset.md) | Two counters of the metrics fell to zero when the base restarted | They are up to a round old, and a crash leaves that round's frames uncounted. |
| [frozen-machine-deletes-its-logs-on-waking](frozen-machine-deletes-its-logs-on-waking.md) | A machine that was frozen as the run ended deleted its logs when it woke |  |
| [frozen-sandbox](frozen-sandbox.md) | A stopped sandbox delayed a query's reports without end | A short-lived thread for each request to the sandbox. The watch needs Linux's `/proc`, as `meshjoin run` does. |
| [full-disk-ends-the-run](full-disk-ends-the-run.md) | A full disk ended the whole run, though the base is meant to go on when there is room | Mesh time stands still while the disk is full, and a fault or a storm is confirmed only once there is room. Lines of the display may be skipped meanwhile. |
| [full-disk-spoils-resume](full-disk-spoils-resume.md) | A full disk or a power cut could leave a run that could not be resumed, or that resumed with its clock set back | One sync for each second of mesh time, so a disk that takes 10 ms over it limits the speed to 100. The log's format has changed. There is one more sync for each frame that the base hears. A copy of the folder that was made while the run went on may be refused. |
| [full-store-forgets-confirmed-change](full-store-forgets-confirmed-change.md) | A base that came back to a full disk denied a confirmed query | The API and the console stay away while a store that has lost changes has no room for them. After a plain crash they do not. |
| [idle-connections](idle-connections.md) | Silent connections with no token locked the API | Under the usual limit of 1,024 files, 256 viewers and 128 operators can be connected at once. Beyond that, streams are closed in turn, and resume from their cursor. |
| [idle-machine-turns-a-reboot-into-a-wipe](idle-machine-turns-a-reboot-into-a-wipe.md) | An idle machine turned the reboot of another into a wipe | A spare that has already joined never takes over, so a share whose machine is gone for good stays down until a new address joins. |
| [jitter-fills-the-log](jitter-fills-the-log.md) | A window was admitted that the log could not hold once samples came a little late | The longest window over a table with no burst is halved: 57 hours with the default flash and a sample every 10 s. |
| [join-by-type](join-by-type.md) | A join of one of DuckDB's internal types was admitted, and returned corrupt values |  |
| [large-answer-priced-at-nothing](large-answer-priced-at-nothing.md) | Summaries and DISTINCT queries were admitted whose answers could never be reported | Up to one more call of the sandbox for each join when a query is submitted. `HAVING` is not counted, so a query with millions of groups is refused however few it keeps. |
| [logs-deleted-before-they-are-home](logs-deleted-before-they-are-home.md) | A machine of a cluster deleted its nodes' logs before the medium had stored them | One more call to each machine, and a sync for each node, at the end of a run. |
| [long-window-never-finished](long-window-never-finished.md) | The base asked for the same span for ever, and always got the same newest readings | In such a span, readings that could not have matched are fetched too. |
| [lost-store-takes-back-complete-windows](lost-store-takes-back-complete-windows.md) | After a loss of the store, a complete window can come again as incomplete, and an incomplete one can stay so |  |
| [lost-write-at-the-oldest-record](lost-write-at-the-oldest-record.md) | A write that the flash confirmed and did not keep can make overwritten readings pass for a pause | The format of the flash changes, but not the size of a record. At boot, when any lap may be found, random damage passes the check once in 2^24 times instead of 2^32. Readings that are sent still have all 32 bits. |
| [many-reboots-never-answered](many-reboots-never-answered.md) | An answer with a fact for each of many reboots outgrew a packet, and was dropped at every try | A span with many holes takes more requests. A node whose queue is quite full still drops facts, as the air does, and the base asks again. |
| [mqtt-backlog-dropped](mqtt-backlog-dropped.md) | Reports that still waited for the MQTT broker at a run's end were never sent | A run whose broker is away ends 30 s later. |
| [narrow-rows-exhaust-base](narrow-rows-exhaust-base.md) | Fifteen million narrow rows passed for 2 MB, and exhausted the base | A window whose lists hold over a million values in all now fails, with the reason. |
| [nearest-join-false-rows](nearest-join-false-rows.md) | A `NEAREST` join was taken for a listing, so the second nearest probe was published for good |  |
| [never-judged-on-the-real-links](never-judged-on-the-real-links.md) | The first queries were judged on the map, and never on the links that are really there | An admission in the first two or three minutes is provisional. One more judgement on the base's loop, of about a second for 40 queries on 900 nodes. Links that fail later, or that belong to a node or a base that missed the survey, still only bring the warning of `meshjoin status`. |
| [no-history-admits-everything](no-history-admits-everything.md) | With no history, a join that matched all the time was admitted and emptied a battery | With no history, a listing over hundreds of nodes is refused for energy however selective it is. It needs some history, or the override. |
| [noisy-backlog-never-answered](noisy-backlog-never-answered.md) | A piece of an answer was cut by its number of values, so noisy readings fitted no small queue or packet | Such a backlog takes more requests, and each piece pays for a span and a first value. |
| [outside-checker-false-alarm](outside-checker-false-alarm.md) | The outside checker found broken promises in an honest record |  |
| [outside-checker-takes-an-error-for-a-drop](outside-checker-takes-an-error-for-a-drop.md) | The outside checker took a server's error for "no such query" |  |
| [outside-doctor-needs-a-quick-client](outside-doctor-needs-a-quick-client.md) | The outside test failed whenever the client that downloads rows was slow |  |
| [overruns-pile-up](overruns-pile-up.md) | A query that overran in every window would have exhausted the base | A few windows at the end of a long run of overruns get their answer only in a revision. |
| [parquet-doubles-rounded](parquet-doubles-rounded.md) | Readings that came as doubles in a Parquet file were rounded in silence | A file with the noise of arithmetic in it, such as 0.30000000000000004, is refused until its owner has rounded it. |
| [parser-hangs-base](parser-hangs-base.md) | A malformed query of 500 bytes hung the base for days | Such texts are refused. A worker's reply now says how much time it used. A client's text may wait for another's, and after each the next waits for as long as that held the loop. |
| [partner-overwrites-what-waits](partner-overwrites-what-waits.md) | A reachable probe overwrote the readings that an absent gauge would have matched | The partners of a source that stays away answer a request every hour, and send the readings that pass their own predicates. |
| [passing-failure-is-final](passing-failure-is-final.md) | A window that had an answer was failed for good, because its sandboxes were killed or it was never tried | A query that always overruns spends 15 s on every window in the end, even after it is dropped. Until then, and for good if a window always crashes the sandbox, the base keeps evidence as it does for an absent source. Past the horizon, the tries grow no rarer: the oldest hour of such windows is tried every five or ten minutes. |
| [percentile-is-a-listing](percentile-is-a-listing.md) | A percentile written with `WITHIN GROUP` was taken for a listing, and published a false row for good | A SELECT or a join in parentheses of its own is now a summary, as the verifier always took it to be. |
| [pivot-after-cross-join](pivot-after-cross-join.md) | A `WHERE` was pushed beneath an `UNPIVOT`, and a complete window had a wrong count | Such a query ships all its readings. |
| [port-can-be-taken](port-can-be-taken.md) | While the base was down, any user could listen on its port and read the operator's token | None. Once the run's own process has ended, nothing holds the port: use one below 1024, or a proxy with TLS, on a machine that is shared. |
| [question-never-gets-old-readings](question-never-gets-old-readings.md) | A question about the past kept getting the same newest readings, and called the source late | In such a span, readings that could not have matched are fetched too. |
| [questions-lost-with-the-store](questions-lost-with-the-store.md) | Questions about the past, and their answers, were lost with the store | A lost answer is paid for twice, and [may come back incomplete](lost-store-takes-back-complete-windows.md). No new question is taken while eight or more wait. Asking and cancelling are confirmed one poll later. |
| [refused-resume-deletes-results](refused-resume-deletes-results.md) | A resume that was refused had already deleted the run's rows |  |
| [refused-text-runs-after-lost-store](refused-text-runs-after-lost-store.md) | After a loss of the store, a text that had been refused ran in place of the confirmed one | Each change writes one more row. A text and a table now keep their numbers across a loss of the store. |
| [repeated-change-answered-otherwise](repeated-change-answered-otherwise.md) | A change that was sent again, because its answer was lost, could be answered falsely | Loading the same table again no longer makes a new version. |
| [repeated-change-lost-on-a-full-disk](repeated-change-lost-on-a-full-disk.md) | A change that waited for room on the disk was lost if the base crashed |  |
| [replaced-text-left-out-of-admission](replaced-text-left-out-of-admission.md) | A text that had been replaced, and still ran, was left out of later admissions | A query may be refused until a replaced text has ended. A replacement is still not judged beside the very text that it replaces, or a dear query could never be replaced: if both do not fit the flash, the nodes send every reading until the old one ends. |
| [replacement-in-other-case-silences-stream](replacement-in-other-case-silences-stream.md) | Replacing `wet` by `Wet` silenced its stream | A name cannot be used again in another case, even after a drop. |
| [replayed-wave](replayed-wave.md) | A lost wave that was replayed four rounds later was taken for the present round | With rounds under 7.5 s, a relative wave is dropped after four rounds in a queue, where it used to wait 30 s. |
| [restore-reports-window-complete-twice](restore-reports-window-complete-twice.md) | After a restore by hand, complete windows were reported again by the backup's texts and tables | A change is confirmed one poll later, up to 25 ms. `resume.log` has a new kind of entry, and holds each lookup table that was loaded. |
| [restored-backup-meets-stale-log](restored-backup-meets-stale-log.md) | A backup that was restored after a kill met the old store's log, and was spoilt | Each commit writes one more page. |
| [resume-edited-scenario](resume-edited-scenario.md) | Rows that had been published changed when a run was resumed with an edited scenario | A run that an earlier version stopped cannot be resumed by this one. |
| [resume-hangs-on-large-mesh](resume-hangs-on-large-mesh.md) | A resumed run of 900 nodes never started, and Ctrl-C did not end it | Four mostly idle threads in the medium. |
| [resume-wipes-logs-left-on-the-cluster](resume-wipes-logs-left-on-the-cluster.md) | Resuming a killed cluster run wiped nodes whose logs were intact on the other machines | The operator must copy the files by hand before such a run can go on. |
| [returns-after-the-horizon](returns-after-the-horizon.md) | A gauge that came back after days without power was never joined | While a source stays away beyond the horizon, the store prunes no evidence: with 900 nodes and 40 queries, 3 MB a day on `tarrow` and 7 on `front`. A window no longer gets a last revision at the horizon, and an absence of weeks takes hours to catch up. |
| [rewritten-queries-differ](rewritten-queries-differ.md) | Three kinds of query got other rows from the mesh than from DuckDB | The queries that are no longer pushed down send their readings instead of totals. Outside the known cases, an average that is merely shown may differ from DuckDB's in the sixteenth digit. |
| [rollback-after-a-kill-in-mid-commit](rollback-after-a-kill-in-mid-commit.md) | A rollback of the base lost far more than was asked, if the base had once been killed in the middle of a commit | The emulator reads the last piece again once a second, and makes a full copy of the store after such a kill. |
| [run-folder-not-synced](run-folder-not-synced.md) | A power cut could leave a run without its key, its tokens or its final records | Two syncs each time that the MQTT cursor moves, and a dozen at the end of a run. In `run`, a node's sync takes two, and each backup of the store is synced. |
| [scheduled-query-holds-the-loop](scheduled-query-holds-the-loop.md) | A very large join in a scenario's own queries holds the base's loop while it is admitted |  |
| [sealed-frame-crashes-base](sealed-frame-crashes-base.md) | One frame under the right key, with a huge number in it, raised an exception in the base | None. A holder of the key can still lie. |
| [small-ram-energy-is-not-priced](small-ram-energy-is-not-priced.md) | Nodes with little RAM spent several times their price, and died within the season | The rule is coarse. Flags on nodes of 4 KB are priced at many times what they take. |
| [spent-battery-is-ignored](spent-battery-is-ignored.md) | A query was admitted as if every battery were full | The same text may be admitted one day and refused the next. Once the season is over, energy refuses nothing. |
| [stalled-downloads](stalled-downloads.md) | Downloads that nobody read filled the base's memory | A fifth download waits for its turn. One that is not read for 3 s may be cut off. A Parquet download has row groups of at most 5,000 rows. |
| [star-like-hides-provisional](star-like-hides-provisional.md) | After an item that stands for several columns, a total that lacked a gauge was not provisional | More rows of such queries are provisional while a source is missing. |
| [state-folder-open-to-other-users](state-folder-open-to-other-users.md) | Another user of a cluster's machine could make the nodes write into any file of Ray's user | Users who share a machine each need their own `MESHJOIN_STATE`. |
| [stopping-service-answers-500](stopping-service-answers-500.md) | A request under way as the service stopped got a 500 with no reason |  |
| [summaries-drain-a-battery](summaries-drain-a-battery.md) | Summaries in long windows were admitted, and emptied a battery long before the season ended | On 900 nodes, one such summary is admitted and a second is refused. Plans and frames are as they were. |
| [summaries-pile-up-on-the-hour](summaries-pile-up-on-the-hour.md) | Half-hourly summaries fall due together and make other windows late, which is only partly mended | On 900 nodes a second summary for each probe is about at the limit of the air, however long its window. |
| [survey-fault-refuses-query](survey-fault-refuses-query.md) | A fault that passed during the survey cost a query that had been confirmed | A few links that are really weak, and a loss of up to some 40%, no longer refuse a confirmed query; `meshjoin status` warns. A later submission is still judged by the survey as it stands, spoilt or not. |
| [swarm-hides-a-wrong-answer](swarm-hides-a-wrong-answer.md) | The swarm's line for a trial could hide a wrong answer behind lateness |  |
| [table-change-misses-replaced-text](table-change-misses-replaced-text.md) | A change of a lookup table did not reach a replaced text that was still reporting | Such a successor is judged again even if it does not read the table, and its refusal refuses the table. |
| [table-poisons-queries](table-poisons-queries.md) | A table with a nameless column was confirmed, and then broke every new query and killed the base | Such tables are refused. The column `geometry` loses members such as `bbox`. |
| [tests-without-limits](tests-without-limits.md) | A test could hang for ever, and an expected failure excused anything |  |
| [three-table-join-refused](three-table-join-refused.md) | Large seeds 2047 and 2082 refuse a join of three tables, and that is no bug | Such a join on 900 nodes needs a shorter window. `meshjoin swarm` still fails those two seeds, whose scenarios allow no refusal. |
| [tie-changes-firm-row](tie-changes-firm-row.md) | A tie in `arg_max` was broken another way when an unrelated gauge returned, so a row that was not provisional changed | More rows are provisional while a source is missing: all those of `stddev`, of `arg_max` over a join, and the like. No answer changes. |
| [tiny-hardware-traceback](tiny-hardware-traceback.md) | Settings that no node can run with ended the run with a traceback | A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. No figure may pass 10^9. |
| [trial-6071](trial-6071.md) | The base took idle air for jammed, asked nobody for 40 s, and named reachable sources | In a real jam with pauses between its batches, the base now asks in those pauses. Trial 120 is such a jam, and is about as late as before. |
| [unclosed-quote-drops-lookup-rows](unclosed-quote-drops-lookup-rows.md) | A stray quote in a CSV file swallowed the rows after it | A note of several lines is refused if it opens with a line break, or a line has the commas to reach its column, or its row has more cells than the header. A table with a fourth decimal place must be rounded before it is loaded into a running mesh. |
| [uneven-sampling-drains-a-battery](uneven-sampling-drains-a-battery.md) | Sensors that sample a little off the grid emptied a battery within the season | Readings cost three times what they did at admission, also for sensors that keep perfect time. So a query that ships much may now need the override, though it would have lasted. |
| [uneven-sampling-overloads-the-air](uneven-sampling-overloads-the-air.md) | Sensors that sample a little off the grid overloaded the air, and made every query late | A storm's round is priced at about twice the time that it was. No operator can override that. |
| [unreadable-polygon-suspends-query](unreadable-polygon-suspends-query.md) | A table of polygons that no query could read was confirmed | A file with measures (XYZM) must be exported without them. |
| [values-changed-in-delivery](values-changed-in-delivery.md) | Some values did not leave the base as DuckDB gave them | The Python client gives a `Decimal` where a float would be wrong. A `UHUGEINT` is text, however small. |
| [verify-blames-a-tie](verify-blames-a-tie.md) | `meshjoin verify` called a right answer false when `arg_max` had a tie | The verifier sorts each window of a summary. |
| [verify-blames-static-query](verify-blames-static-query.md) | `verify` called a run inexact if a query read no sensor table |  |
| [verify-blames-wipe-after-replacement](verify-blames-wipe-after-replacement.md) | `meshjoin verify` and the base disagreed on what a replaced text owes after a wipe |  |
| [verify-passes-a-failed-program](verify-passes-a-failed-program.md) | `verify` and `report` passed a run in which a program had raised an exception | `verify` and `report` print one more line. |
| [wave-between-rounds](wave-between-rounds.md) | A relay closed a round that its plan does not have, and its parent took that for a true round | A few full waves, from a relay that has missed a change of plan. |
| [wave-of-another-plan-after-reboot](wave-of-another-plan-after-reboot.md) | A child that had rebooted remembered no change of plan, and its wave was read under the old one | Five full waves after each reboot, with the default deadline. |
| [wave-of-another-plan](wave-of-another-plan.md) | A relay that missed a change of the round's length read its child's wave under the old plan, and a wrong total was called complete | No byte of the format changes. A node sends full waves for 150 s after it reboots or the round's length changes. A relative wave that is still queued at such a change is dropped, and the base asks for its sources. With [the mend for long answers](many-reboots-never-answered.md), the first battery lasts 612 days on `creek` and 548 on `tarrow`, as before. On `scatter` it lasts 183, 181 and 188 days with three seeds, where it lasted 187, 180 and 184. |
| [wave-replayed-into-a-new-plan](wave-replayed-into-a-new-plan.md) | A lost wave of the old plan was replayed, and read as a round of the new one | See [wave-of-another-plan](wave-of-another-plan.md). |
| [wide-table-never-answered](wide-table-never-answered.md) | A table of more than 32 columns was admitted, though its bands and series could not be decoded | A sensor can measure 32 columns at most. |
| [wiped-base-never-reports-owed-windows](wiped-base-never-reports-owed-windows.md) | The windows from a wipe of the base until two minutes after it reached nobody | The skipped windows are fetched from the logs, which takes air. For 120 s after the return, a window that lacks a source may wait longer for its first report. |
