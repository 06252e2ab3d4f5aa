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
| [added-rows-pass-for-the-window](added-rows-pass-for-the-window.md) | A file of a revision's added rows passed for its whole window | `window_status` has two more values, and is now also in Parquet's metadata and at the head of GeoJSON. |
| [asked-again-while-queued](asked-again-while-queued.md) | Sources whose answers were only queued were asked again, and the copies made the next windows late | When hundreds are asked, one that is really lost is repeated later than before. |
| [awake-followers-are-not-priced](awake-followers-are-not-priced.md) | Probes that one query kept awake sent their readings for another, and admission took them to sleep | None for the scenarios and presets that were priced again. |
| [backlog-starves](backlog-starves.md) | After a wipe, the backlog waited out a roll call of three minutes in idle air | The later hellos share the air with old readings. |
| [backup-brings-back-discarded-reports](backup-brings-back-discarded-reports.md) | A backup brought back reports that clients had been told to discard, and they never got them again | Those reports are sent again, even if no client had yet heard of the loss. |
| [backup-of-another-run-is-accepted](backup-of-another-run-is-accepted.md) | The backup of another run was accepted, and confirmed changes were lost in silence | One row of the store. |
| [backups-grow-while-syncs-fail](backups-grow-while-syncs-fail.md) | While the store's syncs failed, its backups grew by a whole copy each second | One page is summed for each commit. |
| [bad-window-ends-query](bad-window-ends-query.md) | One window's division by zero ended a query for good | Reports gain `failure`, queries lose `suspended`, and the store's schema is version 3, so an older store is refused, and left as it is. |
| [base-cut-off-from-the-start](base-cut-off-from-the-start.md) | A base that has never heard anyone ends no question, and calls its sources late | None. |
| [base-never-returns-after-a-restore](base-never-returns-after-a-restore.md) | A restore after which the base never returned lost confirmed changes | None. |
| [broken-disk-on-one-machine-ends-the-run](broken-disk-on-one-machine-ends-the-run.md) | A broken disk on one machine of a cluster ended the whole run | None. |
| [broker-drops-a-long-queue](broker-drops-a-long-queue.md) | A consumer that was set up as the guide said lost reports after 12 minutes away | A queue with no limit grows for a consumer that never returns. |
| [broker-hangs-up-on-a-large-report](broker-hangs-up-on-a-large-report.md) | A broker's refusal of a large report was logged only as a disconnection | A link that breaks twice during one report is logged in the same way. |
| [broker-refuses-reports](broker-refuses-reports.md) | Reports that the MQTT broker refused were counted as delivered | A broker that speaks only 3.1.1 gets nothing: the log says so, and the backlog grows. |
| [burst-energy-is-not-priced](burst-energy-is-not-priced.md) | Gauges that burst whenever it rained emptied a relay within the season | A query with no filter pays for a cluster that bursts all season. |
| [burst-suspends-admitted-query](burst-suspends-admitted-query.md) | A join was admitted whose rows overflowed in the very burst that the scenario declared | Such a join needs a shorter window. |
| [burst-times-are-not-priced](burst-times-are-not-priced.md) | A long burst off the sampling grid was admitted, and was late in nearly every window | Less is left for other queries where a table can burst, with no override. |
| [chained-aggregate-fails](chained-aggregate-fails.md) | The checks on a query overlooked the column before the dot of a chained call | None. |
| [chance-failure-called-unreachable](chance-failure-called-unreachable.md) | One link that failed by chance had a whole district called unreachable | A source that was away for under about three seconds, and then misses its deadline, is called `late`. |
| [change-after-the-end](change-after-the-end.md) | A text that was still being planned as the run ended was confirmed, though the folder was written | None. |
| [change-seen-before-it-is-safe](change-seen-before-it-is-safe.md) | A reader could see a change that a loss of the store then took back | Each change first reads the latest hundred questions. |
| [checker-excused-repeats](checker-excused-repeats.md) | The independent check excused windows that a wipe brought twice | A record with a wipe of the base, such as the campaign's third, shows breaches whenever a reader was behind: [that issue is open](wipe-trusts-what-was-sent.md). |
| [cli-tracebacks](cli-tracebacks.md) | Bad input to a command gave a traceback, and the exit code of a refusal | A file of SQL that is not UTF-8 is refused, where its text used to be changed in silence. |
| [codes-equal-other-numbers](codes-equal-other-numbers.md) | Station 1.6 got the limit of station 2, in complete windows | A table of such codes needs the name of the stations' column, or a row with a word, and otherwise the join is refused. |
| [codes-merge-into-one-number](codes-merge-into-one-number.md) | The codes 1.1 and 1.10 became one value, with no remark | A column of true numbers that has both 2.5 and 2.50 must be written evenly. |
| [columns-known-by-name](columns-known-by-name.md) | Times and places of rows were guessed from the names of columns | A `node` or `ts` that comes out of `COLUMNS(...)`, a PIVOT, a recursive query or a subquery's arithmetic no longer gets a place or a time. |
| [console-forgets-revised-windows](console-forgets-revised-windows.md) | After a rollback, the console showed no data over windows that were complete | None. |
| [console-hangs-on-details](console-hangs-on-details.md) | The console stayed green while the base was frozen | The details may follow a second later. |
| [console-old-no-matches](console-old-no-matches.md) | The console showed a dropped text's "No matches" for the query that took its name | After a replacement or a new table, a dry query shows "No data yet" until its first new window. |
| [console-reloads-on-401](console-reloads-on-401.md) | Whoever took a stopped run's port could make an open console load a sign-in page | After a resumption the operator must open the address, or reload. |
| [console-tabs-use-up-connections](console-tabs-use-up-connections.md) | Six tabs of the console used up the browser's connections | A fifth request each second, and a report shows up to a second later. |
| [copy-in-a-checkpoint](copy-in-a-checkpoint.md) | A run finished on a store that a `cp` had spoilt | The store is read once more at the end. |
| [copy-of-a-run-shares-its-mark](copy-of-a-run-shares-its-mark.md) | The store of a copy of the run passed for the run's own | One row of the store, and a new kind of entry in `resume.log`. `run.json` gains `resumed_ms`. |
| [copy-races-the-collector](copy-races-the-collector.md) | A test that copied a run's folder failed now and then | None. |
| [corrupt-answer-crashes-base](corrupt-answer-crashes-base.md) | One query's corrupt answer took the base down | One more pass over each answer, inside the sandbox. |
| [corrupt-record-wrong-total](corrupt-record-wrong-total.md) | A damaged record in a log passed for a pause, so a total lacked its reading and was not provisional | A source with a damaged record is excluded from the summaries of that window. |
| [crash-takes-back-a-word](crash-takes-back-a-word.md) | A restore by hand turns a complete window into an incomplete one for good | One more write and sync of flash for each round or answer in which a source speaks: a third more at the usual rates, spread over the ring. |
| [ctrl-c-cancels-anothers-question](ctrl-c-cancels-anothers-question.md) | Ctrl-C on `query once` cancelled the same question of another operator | Each of the two counts against the eight that may wait, and is priced in full, though the second fetches only what the first lacked. |
| [cwd-on-import-path](cwd-on-import-path.md) | A Python file in the working folder was run by processes that hold the key and the tokens | None. |
| [damage-found-by-a-request](damage-found-by-a-request.md) | A request found the store damaged, and the run went on and exited with 0 | Each such request restarts the base, and the tenth failure ends the run. |
| [damaged-index-hides-latest](damaged-index-hides-latest.md) | One flipped bit in an index made the latest reports, and a window's revisions, wrong | As for any damage that a request finds, each `/latest` that meets it gets 500 and restarts the base. |
| [damaged-index-hides-rows](damaged-index-hides-rows.md) | Damage to an index, a query or a lookup table went unnoticed until the next resumption | A restart, and a question about the past, read a whole index: 0.1 s for a season's half a million chunks. |
| [damaged-index-repeats-windows](damaged-index-repeats-windows.md) | One flipped bit in an index of the reports had windows reported twice, or hid them from a query's stream | Each report writes one more row, and reads one for each query that has ever reported. |
| [damaged-row-hides-an-old-window](damaged-row-hides-an-old-window.md) | Damage to a report's number or start hid an open window, and a damaged index misled a wipe | None that could be measured: with three days of 40 queries, a restart searches for 1.8 s and the shelf for 0.2 s, as before. |
| [damaged-store-traceback](damaged-store-traceback.md) | A damaged page of the store gave a traceback | `--resume` reads the whole store once before it starts. |
| [dead-relay-drains-its-neighbours](dead-relay-drains-its-neighbours.md) | Two mends for lateness had the neighbours of a dead relay try it until they missed the season | When such a relay returns, the district behind it takes one more round trip, as it did before those mends. |
| [dead-sensor-starves-questions](dead-sensor-starves-questions.md) | One sensor that was dead from the start kept every question waiting for ever | In air that is always full, a question takes one turn of the backlog in a minute. |
| [dead-source-lengthens-floods](dead-source-lengthens-floods.md) | One dead source made a whole district send the same readings again and again | If such a source lives after all, it needs a routed request or a later flood for its older readings. |
| [deep-expression-crashes-base](deep-expression-crashes-base.md) | A chain of 400 casts passed planning, and then killed the base | A query that is nested more deeply is refused. |
| [deleted-backups](deleted-backups.md) | Deleting the store's backups ended the run, or made a rollback empty the store | A rollback soon after such a deletion takes less than its `back_s`, which `outages.csv` does not show. |
| [dense-mesh-never-settles](dense-mesh-never-settles.md) | Where a hundred nodes all heard each other, the roll was called every 4.6 s for ever | If two calls in a row are lost in busy air, the third comes 4.6 s later than it did. |
| [disk-fills-as-base-starts](disk-fills-as-base-starts.md) | A disk that fills while the base starts counts as a failure of its program | None. |
| [distinct-collate-duplicates](distinct-collate-duplicates.md) | A `DISTINCT` listing published two spellings of one value | Those queries are refused, with what to write instead. |
| [download-over-http-1-0](download-over-http-1-0.md) | Over HTTP/1.0, a download that was cut short passed for the whole window | Over HTTP/1.0 a download takes twice the processor time, and its first byte waits for the count. |
| [draft-in-a-history-blocks-resume](draft-in-a-history-blocks-resume.md) | A kill while the logs came home left a run that failed at every resumption | None. |
| [drawn-workloads](drawn-workloads.md) | Of 260 drawn workloads, four that were admitted broke a promise | None. |
| [dropped-text-in-the-api](dropped-text-in-the-api.md) | The API showed a dropped text's window for the query that took its name | A resumed query has no newest window, and no `window_` metrics, until it reports again. |
| [earlier-run-with-codes](earlier-run-with-codes.md) | A run with a table of codes could not be resumed by the next version | The old guess stays in the code, for those runs alone. |
| [empty-machine-is-taken-too-soon](empty-machine-is-taken-too-soon.md) | An empty machine that returned first cost another machine's nodes their logs | If several machines are lost and only some are replaced, their nodes stay down for up to five real minutes. |
| [equated-interval-fails-every-window](equated-interval-fails-every-window.md) | `<> INTERVAL 10 SECONDS` beside a timestamp that is called `ts` failed in every window | Planning such a query binds it once or twice more. |
| [evidence-vouches-for-another-plan](evidence-vouches-for-another-plan.md) | After an upgrade, evidence for a text's old plan vouched for its new one | The keys in stored evidence are longer. |
| [excluded-node-in-hopping-total](excluded-node-in-hopping-total.md) | No fast test noticed when an excluded node was left in a hopping total | None. |
| [exit-code-blames-the-input](exit-code-blames-the-input.md) | A command's exit code said "bad input" for a full disk, and for a file that had been half carried out | The Python client raises `Refused` for 507, where it raised its parent `ApiError`. |
| [extra-time-ends-by-the-clock](extra-time-ends-by-the-clock.md) | The extra time after a restore ended though the store had taken nothing back | On a disk that never mends, such a run does not end by itself. |
| [failed-flash-sync-ends-the-run](failed-flash-sync-ends-the-run.md) | A disk that failed to sync on one machine ended the whole run | None. |
| [failed-read-fails-the-watch](failed-read-fails-the-watch.md) | A read that the disk failed counted as a failure of the base's program | A copy over the store goes unnoticed for as long as its first page cannot be read. |
| [failed-sync-takes-effect](failed-sync-takes-effect.md) | A change that got 507 took effect after a kill | One more page is written after such an error. |
| [fault-suspends-query](fault-suspends-query.md) | A sleeping probe made a sound summary fail, and that ended the query | None. |
| [feature-id-is-dropped](feature-id-is-dropped.md) | A GeoJSON feature's id was dropped in silence | Such a table has one more column. |
| [filtered-stream-hides-lost-reports](filtered-stream-hides-lost-reports.md) | A client of one query could not tell that reports had been lost, and got rows twice | One more field in each report, and in the store. |
| [first-answer-after-a-restart-is-late](first-answer-after-a-restart-is-late.md) | A query's first report after a restart of the base came just past its deadline | In a live run, such a window waits for its sources for 49 s, where it was 58 s. |
| [first-spell-is-believed](first-spell-is-believed.md) | On a long line, reports went out with most of their time left, and batches waited at its far end | The first report after a real failure comes about 35 s after its window, not 10 s. |
| [force-deletes-foreign-folder](force-deletes-foreign-folder.md) | `--force` deleted folders and files that no run had written | Notes that are kept in a run's folder must be moved out before it can be replaced. |
| [force-deletes-live-run](force-deletes-live-run.md) | `--force` deleted the folder of a run that was still going | None. |
| [fragments-caches-are-not-charged](fragments-caches-are-not-charged.md) | The caches of `Fragments` are charged to no pool, and that is no bug | None. |
| [frame-counters-reset](frame-counters-reset.md) | Two counters of the metrics fell to zero when the base restarted | They are up to a round old, and a crash leaves that round's frames uncounted. |
| [frozen-explainer](frozen-explainer.md) | A stopped planning process hung every plan, and then the whole API | A look at `/proc` five times a second, while a plan is being made. |
| [frozen-machine-deletes-its-logs-on-waking](frozen-machine-deletes-its-logs-on-waking.md) | A machine that was frozen as the run ended deleted its logs when it woke | None. |
| [frozen-sandbox](frozen-sandbox.md) | A stopped sandbox delayed a query's reports without end | A short-lived thread for each request to the sandbox. |
| [full-disk-ends-the-run](full-disk-ends-the-run.md) | A full disk ended the whole run, though the base is meant to go on when there is room | Mesh time stands still while the disk is full, and a fault or a storm is confirmed only once there is room. |
| [full-disk-spoils-resume](full-disk-spoils-resume.md) | A full disk or a power cut could leave a run that could not be resumed, or that resumed with its clock set back | One sync for each second of mesh time, so a disk that takes 10 ms over it limits the speed to 100. |
| [full-store-forgets-confirmed-change](full-store-forgets-confirmed-change.md) | A base that came back to a full disk denied a confirmed query | The API and the console stay away while a store that has lost changes has no room for them. |
| [gone-source-of-dropped-query](gone-source-of-dropped-query.md) | A gauge whose query was dropped while it slept came back unnoticed | None beyond that. |
| [group-by-all-without-a-key](group-by-all-without-a-key.md) | `GROUP BY ALL` with no column and no aggregate gave one row for each source | Its matching readings come to the base. |
| [hellos-are-given-full-frames](hellos-are-given-full-frames.md) | On a slow radio with long frames, a mesh of 60 had no tree when its first windows fell due | None. |
| [hot-journal-blocks-resume](hot-journal-blocks-resume.md) | A kill as the base first opened its store left a run that could not be resumed | None. |
| [hourly-source-written-off](hourly-source-written-off.md) | A gauge that speaks once an hour was written off, and never asked again | A source that is dead for good, and still named, costs one probe in 200 s from the next change of the plan on, as a dormant one always did. |
| [idle-connections](idle-connections.md) | Silent connections with no token locked the API | Under the usual limit of 1,024 files, 256 viewers and 128 operators can be connected at once. |
| [idle-machine-turns-a-reboot-into-a-wipe](idle-machine-turns-a-reboot-into-a-wipe.md) | An idle machine turned the reboot of another into a wipe | A spare that has already joined never takes over, so a share whose machine is gone for good stays down until a new address joins. |
| [import-misreads-times](import-misreads-times.md) | The import moved readings to other times in silence | Dates by the week's number, and other separators than `T` or a space, are no longer read. |
| [impossible-cast-fails-every-window](impossible-cast-fails-every-window.md) | `ts = INTERVAL '1 minute 30 seconds'` was admitted, and failed in every window | A new text is bound once more. |
| [interval-beside-a-window-function](interval-beside-a-window-function.md) | An `INTERVAL` beside a window function that is ordered by `ts` became milliseconds | A text is bound once more for each such interval, and may have at most 40 of them. |
| [jitter-fills-the-log](jitter-fills-the-log.md) | A window was admitted that the log could not hold once samples came a little late | The longest window over a table with no burst is halved: 57 hours with the default flash and a sample every 10 s. |
| [join-by-type](join-by-type.md) | A join of one of DuckDB's internal types was admitted, and returned corrupt values | None. |
| [join-priced-at-nothing](join-priced-at-nothing.md) | A join over renamed readings, or over a `UNION` of very many parts, was priced at nothing | They are refused even if their windows are small. |
| [kill-after-renumbering](kill-after-renumbering.md) | A kill in the midst of a restore made clients lack reports for good | One more synced entry for each restore. |
| [kill-ends-keep-serving](kill-ends-keep-serving.md) | With `--keep-serving`, the death of the base's process ended the command | The whole store is checked before such a start, which leaves its usual notice there. |
| [killed-run-blames-its-scenario](killed-run-blames-its-scenario.md) | `report` and `trace` said that the scenario of a killed run had moved | None. |
| [large-answer-priced-at-nothing](large-answer-priced-at-nothing.md) | Summaries and DISTINCT queries were admitted whose answers could never be reported | Up to one more call of the sandbox for each join when a query is submitted. `HAVING` is not counted, so a query with millions of groups is refused however few it keeps. |
| [last-chance-waits-its-turn](last-chance-waits-its-turn.md) | A window had no last chance while an earlier one waited for two dead sources | The first window shares its last seconds with the next. |
| [late-refusal-lost-with-the-store](late-refusal-lost-with-the-store.md) | A query that the base had refused after the survey ran again after a restore | The emulator reads one more row in each second that has a commit. |
| [late-wave-is-lost](late-wave-is-lost.md) | A load that the air could carry made window after window late, with no fault | Late waves are acknowledged. |
| [leave-is-dropped](leave-is-dropped.md) | A busy base dropped a viewer's request to leave | None. |
| [linked-store](linked-store.md) | A store that was a link had no working backups, and no check of its log | The store cannot lie on another disk than its run folder. |
| [log-goes-as-it-is-checked](log-goes-as-it-is-checked.md) | Resuming could fail if a reader closed the store at that very moment | None. |
| [logs-deleted-before-they-are-home](logs-deleted-before-they-are-home.md) | A machine of a cluster deleted its nodes' logs before the medium had stored them | One more call to each machine, and a sync for each node, at the end of a run. |
| [long-absence-caught-up-slowly](long-absence-caught-up-slowly.md) | A source that came back after 14 hours was still named ten minutes later | Eight bytes of the base's memory for each node and each five minutes of open windows. |
| [long-roll-call-starves-requests](long-roll-call-starves-requests.md) | A roll call that lasted for minutes kept all requests to a trickle | A survey that runs while windows fall due takes longer. |
| [long-summary-hides-a-dead-sensor](long-summary-hides-a-dead-sensor.md) | A summary of several rounds never lists a dead sensor in `no_reading` | None. |
| [long-window-join-is-late](long-window-join-is-late.md) | Probes that slept through a long window could not be fetched by its deadline, which is only partly mended | The followers of such a join speak in every round, which admission prices. |
| [long-window-never-finished](long-window-never-finished.md) | The base asked for the same span for ever, and always got the same newest readings | In such a span, readings that could not have matched are fetched too. |
| [lost-commits-pass-for-a-restore](lost-commits-pass-for-a-restore.md) | A base that lost its own commits in a crash would have passed the verifier | None. |
| [lost-parent-order](lost-parent-order.md) | Lost parent orders left the base with a wrong picture of the tree, and closed loops | Protocol: a new fact, a shorter code for a parent, and a reply for each dispatch of parents. |
| [lost-store-takes-back-complete-windows](lost-store-takes-back-complete-windows.md) | After a loss of the store, a complete window can come again as incomplete | None. |
| [lost-survey-misjudges](lost-survey-misjudges.md) | Admission misjudges once the base and every node have lost the survey | One write of 82 bytes, at the far end of the plan's area, which a plan may overwrite. |
| [lost-total-is-fetched-raw](lost-total-is-fetched-raw.md) | When the totals of a long window are lost, every reading of it is fetched | None. |
| [lost-write-at-the-oldest-record](lost-write-at-the-oldest-record.md) | A write that the flash confirmed and did not keep can make overwritten readings pass for a pause | The format of the flash changes, but not the size of a record. |
| [machine-at-a-new-address-is-forgotten](machine-at-a-new-address-is-forgotten.md) | A machine that came back at a new address was never used again after its next outage | None. |
| [machines-swap-addresses](machines-swap-addresses.md) | Machines that return at each other's addresses are both wiped | While a share is lost, it starts one actor a second on a free machine, and warns once of each that lacks its logs. |
| [many-reboots-never-answered](many-reboots-never-answered.md) | An answer with a fact for each of many reboots outgrew a packet, and was dropped at every try | A span with many holes takes more requests. |
| [many-viewers-keep-the-broker-away](many-viewers-keep-the-broker-away.md) | Beside a thousand viewers, the base could not reconnect to its broker | It leans on how the library's loop is written, and holds for any use of the library in the base's process. |
| [mark-ignored-after-a-pause](mark-ignored-after-a-pause.md) | A source that is asked just after a pause takes back what it had vouched for | None in writes. |
| [mqtt-backlog-dropped](mqtt-backlog-dropped.md) | Reports that still waited for the MQTT broker at a run's end were never sent | A run whose broker is away ends 30 s later. |
| [mqtt-guide-takes-lost-reports](mqtt-guide-takes-lost-reports.md) | A consumer that followed the guide took lost reports after those that replaced them | None. |
| [name-with-two-meanings](name-with-two-meanings.md) | A name that DuckDB binds to something else was pushed down, and complete windows were wrong | Such conditions are left to the base. |
| [nameless-column-dropped](nameless-column-dropped.md) | The values in a CSV column with no name were left out in silence | A file that pandas wrote with its index is refused, with advice. |
| [nan-constant-crashes-the-base](nan-constant-crashes-the-base.md) | A NaN constant crashed the check of casts | None. |
| [narrow-rows-exhaust-base](narrow-rows-exhaust-base.md) | Fifteen million narrow rows passed for 2 MB, and exhausted the base | A window whose lists hold over a million values in all now fails, with the reason. |
| [nearest-join-false-rows](nearest-join-false-rows.md) | A `NEAREST` join was taken for a listing, so the second nearest probe was published for good | None. |
| [needless-parent-orders](needless-parent-orders.md) | Parent orders that nobody needed took the air of late windows | A whole new tree for 900 nodes takes about three rounds to lay, not one. |
| [never-judged-on-the-real-links](never-judged-on-the-real-links.md) | The first queries were judged on the map, and never on the links that are really there | An admission in the first two or three minutes is provisional. |
| [new-query-moves-long-totals](new-query-moves-long-totals.md) | A new query made an hourly total late, with no fault | Beside such a listing, each source sends its totals once more. |
| [new-text-overtakes-the-old](new-text-overtakes-the-old.md) | After a change of a table or a text, a query's windows came out of order | A new text's first reports may wait, up to the deadline of the old one's last window, or for its slow answers. |
| [no-history-admits-everything](no-history-admits-everything.md) | With no history, a join that matched all the time was admitted and emptied a battery | With no history, a listing over hundreds of nodes is refused for energy however selective it is. |
| [noisy-backlog-never-answered](noisy-backlog-never-answered.md) | A piece of an answer was cut by its number of values, so noisy readings fitted no small queue or packet | Such a backlog takes more requests, and each piece pays for a span and a first value. |
| [old-edition-unreadable](old-edition-unreadable.md) | A base that restarted while a new query plan was spreading threw away the far mesh's batches | One more value in the store, of 32 KB at most, and five plans to load at a start. |
| [order-after-parentheses-counts-partials](order-after-parentheses-counts-partials.md) | An `ORDER BY` after a SELECT in parentheses was run over partial totals | Its matching readings come to the base. |
| [orders-outweigh-a-slow-radio](orders-outweigh-a-slow-radio.md) | On a slow radio, orders took several times what the queries did | On a slow radio, wear is evened out later. |
| [orders-waste-harsh-air](orders-waste-harsh-air.md) | In air with spells, evening out wear cost more than it saved | In harsh air, wear is evened out later. |
| [outage-inflates-the-usual-delay](outage-inflates-the-usual-delay.md) | After an outage, sources were left unasked as slow until 18 s before the deadline | None that was seen. |
| [outside-checker-false-alarm](outside-checker-false-alarm.md) | The outside checker found broken promises in an honest record | None. |
| [outside-checker-takes-an-error-for-a-drop](outside-checker-takes-an-error-for-a-drop.md) | The outside checker took a server's error for "no such query" | None. |
| [outside-doctor-needs-a-quick-client](outside-doctor-needs-a-quick-client.md) | The outside test failed whenever the client that downloads rows was slow | None. |
| [overflow-story-leant-on-luck](overflow-story-leant-on-luck.md) | The story of a sum that overflows its path depended on which wave came first | None. |
| [overruns-pile-up](overruns-pile-up.md) | A query that overran in every window would have exhausted the base | A few windows at the end of a long run of overruns get their answer only in a revision. |
| [parquet-doubles-rounded](parquet-doubles-rounded.md) | Readings that came as doubles in a Parquet file were rounded in silence | A file with the noise of arithmetic in it, such as 0.30000000000000004, is refused until its owner has rounded it. |
| [parser-hangs-base](parser-hangs-base.md) | A malformed query of 500 bytes hung the base for days | Such texts are refused. |
| [partner-overwrites-what-waits](partner-overwrites-what-waits.md) | A reachable probe overwrote the readings that an absent gauge would have matched | The partners of a source that stays away answer a request every hour, and send the readings that pass their own predicates. |
| [passing-failure-is-final](passing-failure-is-final.md) | A window that had an answer was failed for good, because its sandboxes were killed or it was never tried | A query that always overruns spends 15 s on every window in the end, even after it is dropped. |
| [percentile-is-a-listing](percentile-is-a-listing.md) | A percentile written with `WITHIN GROUP` was taken for a listing, and published a false row for good | A SELECT or a join in parentheses of its own is now a summary, as the verifier always took it to be. |
| [pivot-after-cross-join](pivot-after-cross-join.md) | A `WHERE` was pushed beneath an `UNPIVOT`, and a complete window had a wrong count | Such a query ships all its readings. |
| [place-lapses-at-once](place-lapses-at-once.md) | A client's place lapsed as soon as it was taken | Each request for reports goes through the places once. |
| [poll-and-enrol-for-ever](poll-and-enrol-for-ever.md) | A parent and its child polled and answered each other for as long as a round lasts | None. |
| [polygons-in-degrees](polygons-in-degrees.md) | Polygons in degrees held no station, and parts that overlapped left one out | On a mesh with an origin, a table in metres that lies within 360 by 90 m of the base must now name its units. |
| [port-can-be-taken](port-can-be-taken.md) | While the base was down, any user could listen on its port and read the operator's token | A console must be signed in again after `--resume`. `api.json` and `GET /identity` have gained temporary tokens. |
| [proxy-answers-for-the-base](proxy-answers-for-the-base.md) | Behind a proxy, a restart of the base ended every watch, and an admitted query was printed as refused | A command that gets a 500 exits 3, and not 2. |
| [proxy-holds-the-stream](proxy-holds-the-stream.md) | Behind nginx a watcher got no report, and said that the base was down | None. |
| [question-calls-hole-late](question-calls-hole-late.md) | A question about a span with a reboot waited out its patience, and called the hole `late` | None. |
| [question-never-gets-old-readings](question-never-gets-old-readings.md) | A question about the past kept getting the same newest readings, and called the source late | In such a span, readings that could not have matched are fetched too. |
| [question-reuses-an-old-table](question-reuses-an-old-table.md) | A question that was asked after a table had changed was answered from the old table | A retry that crosses a change of any table makes a second question. |
| [questions-lost-with-the-store](questions-lost-with-the-store.md) | Questions about the past, and their answers, were lost with the store | A lost answer is paid for twice, and [may come back incomplete](lost-store-takes-back-complete-windows.md). |
| [quiet-mesh-hides-spells](quiet-mesh-hides-spells.md) | A query that was submitted to a quiet mesh was priced for calm air, and lasted half the season | After a gale that passes, a mesh that has fallen quiet prices spells for up to an hour. |
| [reachable-called-unreachable](reachable-called-unreachable.md) | Sources whose answers stood in a queue were called unreachable | One ping for each node on the edge of a silent area. |
| [reachable-sources-named-late](reachable-sources-named-late.md) | Over many hops, losses in spells made one window in ten late | Where links have spells, the reports of the first minute after a real failure come at their deadline, and hold up later ones until then. |
| [reader-before-its-query](reader-before-its-query.md) | A client that came before its query did not count as a reader | `clients.cursor` may hold names that no query ever takes. |
| [reader-of-a-restored-store](reader-of-a-restored-store.md) | A reader of a restored store made the base fail as the run resumed | A reader that never ends keeps the base from starting, as a full disk does. |
| [readings-wait-unsaved](readings-wait-unsaved.md) | Readings that had reached the base were only in its memory until the next report | One more commit in such a round, if it brought anything. |
| [refused-resume-deletes-results](refused-resume-deletes-results.md) | A resume that was refused had already deleted the run's rows | None. |
| [refused-text-runs-after-lost-store](refused-text-runs-after-lost-store.md) | After a loss of the store, a text that had been refused ran in place of the confirmed one | Each change writes one more row. |
| [repeated-change-answered-otherwise](repeated-change-answered-otherwise.md) | A change that was sent again, because its answer was lost, could be answered falsely | Loading the same table again no longer makes a new version. |
| [repeated-change-lost-on-a-full-disk](repeated-change-lost-on-a-full-disk.md) | A change that waited for room on the disk was lost if the base crashed | None. |
| [replaced-text-left-out-of-admission](replaced-text-left-out-of-admission.md) | A text that had been replaced, and still ran, was left out of later admissions | A query may be refused until a replaced text has ended. |
| [replacement-beside-its-old-text](replacement-beside-its-old-text.md) | A replacement was admitted that did not fit the air beside the text that it replaced | A query that takes over half the air, replaced by one that shares none of its readings, must be dropped first, and loses two minutes of windows. |
| [replacement-in-other-case-silences-stream](replacement-in-other-case-silences-stream.md) | Replacing `wet` by `Wet` silenced its stream | A name cannot be used again in another case, even after a drop. |
| [replayed-wave](replayed-wave.md) | A lost wave that was replayed four rounds later was taken for the present round | With rounds under 7.5 s, a relative wave is dropped after four rounds in a queue, where it used to wait 30 s. |
| [requests-hold-up-the-wave-they-ask-for](requests-hold-up-the-wave-they-ask-for.md) | The base asked 330 sources in the very step in which it flooded for their batches | If the batches are really lost, most of their sources are asked about 7 s later. |
| [requests-wander-in-harsh-air](requests-wander-in-harsh-air.md) | In harsh air, requests went the long way round | In harsh air a dispatch branches more, and so takes more frames. |
| [restarted-base-asks-for-its-wave](restarted-base-asks-for-its-wave.md) | A base that came back just before a round ended asked every source for the wave that was setting out | If the first wave after a silence is really lost, a crowd is asked after 20 s, and not at once. |
| [restore-at-the-end-loses-changes](restore-at-the-end-loses-changes.md) | A backup that was restored at the end of a run lost confirmed changes and reports for good | Such a run is longer than its scenario, by ten minutes of mesh time or more. |
| [restore-reports-window-complete-twice](restore-reports-window-complete-twice.md) | After a restore by hand, complete windows were reported again by the backup's texts and tables | A change is confirmed one poll later, up to 25 ms. `resume.log` has a new kind of entry, and holds each lookup table that was loaded. |
| [restore-through-sqlite](restore-through-sqlite.md) | A backup that SQLite itself restored into the running store was never noticed | One read of the store's first page for each event of the base, and for each commit. |
| [restored-backup-meets-stale-log](restored-backup-meets-stale-log.md) | A backup that was restored after a kill met the old store's log, and was spoilt | Each commit writes one more page. |
| [resume-edited-scenario](resume-edited-scenario.md) | Rows that had been published changed when a run was resumed with an edited scenario | A run that an earlier version stopped cannot be resumed by this one. |
| [resume-hangs-on-large-mesh](resume-hangs-on-large-mesh.md) | A resumed run of 900 nodes never started, and Ctrl-C did not end it | Four mostly idle threads in the medium. |
| [resume-spoils-twice](resume-spoils-twice.md) | `--resume` still wiped a node's log again, and a backup after a kill in mid-wipe | A new notice from hosts, and a new kind of entry in `resume.log`. |
| [resume-wipes-logs-left-on-the-cluster](resume-wipes-logs-left-on-the-cluster.md) | Resuming a killed cluster run wiped nodes whose logs were intact on the other machines | The operator must copy the files by hand before such a run can go on. |
| [resume-wipes-the-restored-backup](resume-wipes-the-restored-backup.md) | `--resume` deleted the backup that had just been restored | One more sync of `resume.log` for each loss of the store. `run.json` gains `restored_ms`. |
| [returned-machine-stands-idle](returned-machine-stands-idle.md) | A share stayed down for good beside a healthy, free machine | None. |
| [returns-after-the-horizon](returns-after-the-horizon.md) | A gauge that came back after days without power was never joined | While a source stays away beyond the horizon, the store prunes no evidence: with 900 nodes and 40 queries, 3 MB a day on `tarrow` and 7 on `front`. |
| [rewritten-queries-differ](rewritten-queries-differ.md) | Three kinds of query got other rows from the mesh than from DuckDB | The queries that are no longer pushed down send their readings instead of totals. |
| [roll-call-condemns-the-living](roll-call-condemns-the-living.md) | A roll call ended while its answers were queued, and suspected hundreds of living nodes | Protocol: a new fact, and one more bit in a roll call. |
| [rollback-after-a-kill-in-mid-commit](rollback-after-a-kill-in-mid-commit.md) | A rollback of the base lost far more than was asked, if the base had once been killed in the middle of a commit | The emulator reads the last piece again once a second, and makes a full copy of the store after such a kill. |
| [rollback-brings-back-the-replaced-store](rollback-brings-back-the-replaced-store.md) | A rollback after a restore by hand brought back the store that had been replaced | One copy of the store at a restore. |
| [rows-after-a-restart](rows-after-a-restart.md) | `query watch --rows` died when the base restarted | `rows` and `answer` take two minutes to give up on a base that has gone. |
| [rows-through-a-subquery](rows-through-a-subquery.md) | Millions of rows were admitted if they came through a subquery that joins or groups | Such a statement is refused where its flat form is. |
| [run-ends-with-its-store-behind](run-ends-with-its-store-behind.md) | A run finished while its store was behind, and what it lacked was lost for good | A run with such trouble in its last ten minutes is longer. |
| [run-folder-not-synced](run-folder-not-synced.md) | A power cut could leave a run without its key, its tokens or its final records | Two syncs each time that the MQTT cursor moves, and a dozen at the end of a run. |
| [scheduled-query-holds-the-loop](scheduled-query-holds-the-loop.md) | A very large join in a scenario's own queries held the base's loop while it is admitted | Such a query may be admitted up to 60 s of mesh time after it is given, which is half of its time for installing. |
| [scheduled-query-takes-a-paused-name](scheduled-query-takes-a-paused-name.md) | A scheduled submission took the name of a paused query | Such a submission through the API now leaves a refused record in the history too, as most refusals do. |
| [sealed-frame-crashes-base](sealed-frame-crashes-base.md) | One frame under the right key, with a huge number in it, raised an exception in the base | None. |
| [second-cluster-overflows](second-cluster-overflows.md) | A listing was admitted whose rows overflowed when two clusters burst at once | A listing of under eight columns whose burst makes over two million rows may need a shorter window. |
| [second-trip-for-the-latest-round](second-trip-for-the-latest-round.md) | A source without the plan was always asked for one round too little | One more round's readings in such an answer, which a later batch may repeat. |
| [service-logs-on-a-bad-disk](service-logs-on-a-bad-disk.md) | A torn line spoils the next audit record, and a full disk floods the terminal | None. |
| [short-deadline-never-revised](short-deadline-never-revised.md) | Under a deadline of a few seconds, incomplete windows were never revised | None. |
| [silent-rounds-are-charged](silent-rounds-are-charged.md) | A mesh that spoke only twice an hour spent 200 times its price on orders | None. |
| [slow-client-loses-windows](slow-client-loses-windows.md) | A wipe took windows from a client that was behind another and had no stream open | Two parameters, one endpoint, and two more parts in `clients.cursor`. |
| [small-ram-energy-is-not-priced](small-ram-energy-is-not-priced.md) | Nodes with little RAM spent several times their price, and died within the season | The rule is coarse. |
| [source-behind-relay-forgotten](source-behind-relay-forgotten.md) | A dormant source behind a relay that had come back was not fetched for 994 s | One probe in 200 s for each such node, for as long as a window waits. |
| [spells-feed-on-their-own-news](spells-feed-on-their-own-news.md) | In air that loses over half of all frames in spells, a mesh that runs no query is empty in three weeks | None. |
| [spells-pass-for-a-fault](spells-pass-for-a-fault.md) | In air that fails in spells, a query runs on that would now be refused | The base cannot tell how long spells are, or whether they will last. |
| [spent-battery-is-ignored](spent-battery-is-ignored.md) | A query was admitted as if every battery were full | The same text may be admitted one day and refused the next. |
| [stalled-downloads](stalled-downloads.md) | Downloads that nobody read filled the base's memory | A fifth download waits for its turn. |
| [star-gives-a-name](star-gives-a-name.md) | A name that a star's `RENAME` gave was taken for another, and complete windows were wrong | Such a subquery's conditions on the outer table are left to the base. |
| [star-like-hides-provisional](star-like-hides-provisional.md) | After an item that stands for several columns, a total that lacked a gauge was not provisional | More rows of such queries are provisional while a source is missing. |
| [state-folder-open-to-other-users](state-folder-open-to-other-users.md) | Another user of a cluster's machine could make the nodes write into any file of Ray's user | Users who share a machine each need their own `MESHJOIN_STATE`. |
| [static-join-names-strangers](static-join-names-strangers.md) | A join on a condition that no node can test named nodes that are no source | Planning such a query lists its pairs of stations, and the plan gains up to two columns. |
| [stopping-service-answers-500](stopping-service-answers-500.md) | A request under way as the service stopped got a 500 with no reason | None. |
| [store-deleted-while-running](store-deleted-while-running.md) | A store that is deleted under the running base takes the whole run with it | Two `stat` calls for each event of the base. |
| [store-swapped-as-the-base-starts](store-swapped-as-the-base-starts.md) | A store that was replaced while the base was starting was never made good | Each start reads the write-ahead log twice more. |
| [stranded-batches](stranded-batches.md) | A batch that found no way was dropped, and its hundreds of sources had to be asked one by one | Up to a quarter of a node's queue. |
| [submission-over-a-paused-query](submission-over-a-paused-query.md) | A submission overwrote the text of a paused query | None. |
| [subscriber-loses-rows-in-a-wipe](subscriber-loses-rows-in-a-wipe.md) | A wipe takes the rows of reports that the broker holds for a subscriber | One more request for each report, or for each batch of them. |
| [summaries-drain-a-battery](summaries-drain-a-battery.md) | Summaries in long windows were admitted, and emptied a battery long before the season ended | On 900 nodes, one such summary is admitted and a second is refused. |
| [summaries-pile-up-on-the-hour](summaries-pile-up-on-the-hour.md) | Half-hourly summaries fall due together and make other windows late | On 900 nodes a second summary for each probe is about at the limit of the air, however long its window. |
| [summaries-wait-after-a-failure](summaries-wait-after-a-failure.md) | In a round of summaries, the base waited for a wave that a failed relay had lost | After any failure in such a round, sources whose summaries are still on their way may be asked as well. |
| [survey-fault-refuses-query](survey-fault-refuses-query.md) | A fault that passed during the survey cost a query that had been confirmed | A few links that are really weak, and a loss of up to some 40%, no longer refuse a confirmed query; `meshjoin status` warns. |
| [suspended-watch-gives-up](suspended-watch-gives-up.md) | A watcher that was suspended gave up on waking, without trying again | It gives up one try later. |
| [swarm-hides-a-wrong-answer](swarm-hides-a-wrong-answer.md) | The swarm's line for a trial could hide a wrong answer behind lateness | None. |
| [table-change-misses-replaced-text](table-change-misses-replaced-text.md) | A change of a lookup table did not reach a replaced text that was still reporting | Such a successor is judged again even if it does not read the table, and its refusal refuses the table. |
| [table-change-overloads-the-air](table-change-overloads-the-air.md) | A new lookup table was admitted although its readers' old texts did not fit beside the new ones | Such a table is refused until some of its readers are dropped. |
| [table-poisons-queries](table-poisons-queries.md) | A table with a nameless column was confirmed, and then broke every new query and killed the base | Such tables are refused. |
| [tests-that-race](tests-that-race.md) | Some tests raced with the machine's speed, or with each other | None. |
| [tests-without-limits](tests-without-limits.md) | A test could hang for ever, and an expected failure excused anything | None. |
| [three-mends-for-the-last-seconds](three-mends-for-the-last-seconds.md) | Three mends for a window's last seconds cure single incidents, and make a lasting overload worse | None. |
| [three-table-join-refused](three-table-join-refused.md) | Large seeds 2047 and 2082 refuse a join of three tables, and that is no bug | Such a join on 900 nodes needs a shorter window. `meshjoin swarm` still fails those two seeds, whose scenarios allow no refusal. |
| [three-table-union-is-refused](three-table-union-is-refused.md) | A plain `UNION` of three tables was refused as one "of so many parts" | A text with nine to fifteen reads, of which pricing leaves a union unsplit, is priced without that union's rows. |
| [tie-changes-firm-row](tie-changes-firm-row.md) | A tie in `arg_max` was broken another way when an unrelated gauge returned, so a row that was not provisional changed | More rows are provisional while a source is missing: all those of `stddev`, of `arg_max` over a join, and the like. |
| [ties-under-a-join](ties-under-a-join.md) | Under a join, the strategy decided which rows `LIMIT` and `DISTINCT ON` kept | Such queries need a longer `ORDER BY`. |
| [tiny-hardware-traceback](tiny-hardware-traceback.md) | Settings that no node can run with ended the run with a traceback | A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. |
| [token-in-a-path-is-logged](token-in-a-path-is-logged.md) | A token in a request's path or body was written to the logs | None. |
| [trial-120](trial-120.md) | Trial 120: the base took its air for jammed, and began to ask 357 sources too late |  |
| [trial-12055](trial-12055.md) | Trial 12055: a wave is lost just after the base starts, and the base takes its own absence for a jam | None. |
| [trial-209](trial-209.md) | Trial 209: a district that was cut off was asked again and again, and 19 living sources not at all | Dormant sources whose answers to the call are only queued are asked last. |
| [trial-246379](trial-246379.md) | Trial 246379: a relay died with a district's round, and the base waited behind it for 10 s |  |
| [trial-31333](trial-31333.md) | Trial 31333: one answer met spells on a long chain, and was a second late | None. |
| [trial-412](trial-412.md) | Trial 412: a flood that asked nothing kept back the one that would have asked | No flood is added, but this one is longer, and its answers have no flow control. |
| [trial-6071](trial-6071.md) | The base took idle air for jammed, asked nobody for 40 s, and named reachable sources | In a real jam with pauses between its batches, the base now asks in those pauses. |
| [trial-641](trial-641.md) | Trial 641: a roll call gave no verdict on a district that was really cut off |  |
| [trial-952036-odd](trial-952036-odd.md) | Odd trial 952036: a district came back by a link that it did not know, and did not speak up | None. |
| [trials-of-the-audit](trials-of-the-audit.md) | Of the nine large seeds that were late at `fc189c9`, seven still are | The suite takes several minutes longer. |
| [two-blocks-ask-a-hole-for-ever](two-blocks-ask-a-hole-for-ever.md) | A question with two blocks asked a source with a hole until its patience ran out, and called it `late` | It sends all its readings of the span. |
| [unclosed-quote-drops-lookup-rows](unclosed-quote-drops-lookup-rows.md) | A stray quote in a CSV file swallowed the rows after it | A note of several lines is refused if it opens with a line break, or a line has the commas to reach its column, or its row has more cells than the header. |
| [uneven-sampling-drains-a-battery](uneven-sampling-drains-a-battery.md) | Sensors that sample a little off the grid emptied a battery within the season | Readings cost three times what they did at admission, also for sensors that keep perfect time. |
| [uneven-sampling-overloads-the-air](uneven-sampling-overloads-the-air.md) | Sensors that sample a little off the grid overloaded the air, and made every query late | A storm's round is priced at about twice the time that it was. |
| [union-is-priced-by-one-side](union-is-priced-by-one-side.md) | A join over a `UNION` was priced by one side, or not at all | Sides that share the same readings between them by value are each priced as the fullest, so near the limit such a union is refused where its flat form fits. |
| [unreadable-polygon-suspends-query](unreadable-polygon-suspends-query.md) | A table of polygons that no query could read was confirmed | A file with measures (XYZM) must be exported without them. |
| [values-changed-in-delivery](values-changed-in-delivery.md) | Some values did not leave the base as DuckDB gave them | The Python client gives a `Decimal` where a float would be wrong. |
| [verify-blames-a-deleted-store](verify-blames-a-deleted-store.md) | After the store was deleted by hand, `meshjoin verify` called the windows that were reported again late | The emulator reads one row of the store in each second that has a commit. |
| [verify-blames-a-full-store](verify-blames-a-full-store.md) | `meshjoin verify` calls reports late that waited for a full store | The verifier takes the base's word for those spans, and says so. |
| [verify-blames-a-null](verify-blames-a-null.md) | `meshjoin verify` called a column of bare `NULL`s false | None. |
| [verify-blames-a-radio-between-outages](verify-blames-a-radio-between-outages.md) | `verify` said that a frame came from a radio that was off | None. |
| [verify-blames-a-taken-name](verify-blames-a-taken-name.md) | `meshjoin verify` blamed the refusal of a scheduled query whose name an operator held | None. |
| [verify-blames-a-tie](verify-blames-a-tie.md) | `meshjoin verify` called a right answer false when `arg_max` had a tie | The verifier sorts each window of a summary, and runs one with a tie again. |
| [verify-blames-an-early-start](verify-blames-an-early-start.md) | The verifier called true rows false, if an operator started a scheduled query early | None. |
| [verify-blames-static-query](verify-blames-static-query.md) | `verify` called a run inexact if a query read no sensor table | None. |
| [verify-blames-text-columns](verify-blames-text-columns.md) | The verifier called right rows false, if a column was JSON, a list of times or a whole row | None. |
| [verify-blames-wipe-after-replacement](verify-blames-wipe-after-replacement.md) | `meshjoin verify` and the base disagreed on what a replaced text owes after a wipe | None. |
| [verify-excuses-a-drain](verify-excuses-a-drain.md) | One wipe of the base made `meshjoin verify` excuse a season that was broken | None. |
| [verify-excuses-any-lost-commits](verify-excuses-any-lost-commits.md) | In a real run `meshjoin verify` excused a base that lost its own commits | A store that is deleted by hand under a running base is still made good, but the verdict then names that one violation, since a base could have done the same to itself. |
| [verify-passes-a-failed-program](verify-passes-a-failed-program.md) | `verify` and `report` passed a run in which a program had raised an exception | `verify` and `report` print one more line. |
| [verify-repeats-a-recovery](verify-repeats-a-recovery.md) | `meshjoin verify` said that a battery lasts 80 days, with no query running | In such a run the rate may rest on as little as 90 s. |
| [viewer-releases-a-place](viewer-releases-a-place.md) | A viewer could release the place of a client with the operator's token | In `clients.cursor`, a viewer's name begins with `viewer:`. |
| [watch-hung-up-on-its-reports](watch-hung-up-on-its-reports.md) | A lagging watcher missed a run's last reports | A watcher has two connections for up to a second, and holds the cursor back for that much longer. |
| [watch-spoke-for-every-query](watch-spoke-for-every-query.md) | `query watch NAME` set a cursor for every query | None. |
| [wave-between-rounds](wave-between-rounds.md) | A relay closed a round that its plan does not have, and its parent took that for a true round | A few full waves, from a relay that has missed a change of plan. |
| [wave-of-another-plan-after-reboot](wave-of-another-plan-after-reboot.md) | A child that had rebooted remembered no change of plan, and its wave was read under the old one | Five full waves after each reboot, with the default deadline. |
| [wave-of-another-plan](wave-of-another-plan.md) | A relay that missed a change of the round's length read its child's wave under the old plan, and a wrong total was called complete | No byte of the format changes. |
| [wave-replayed-into-a-new-plan](wave-replayed-into-a-new-plan.md) | A lost wave of the old plan was replayed, and read as a round of the new one | See [wave-of-another-plan](wave-of-another-plan.md). |
| [wave-too-long-to-send](wave-too-long-to-send.md) | A relay joined batches until its wave was too long to send | A relay packs a large batch once for each child. |
| [whole-copy-uses-numbers-again](whole-copy-uses-numbers-again.md) | After a whole copy of a stopped run was put back, report numbers and ids were used again | After `--resume`, numbers and ids have 16 digits. |
| [wide-table-never-answered](wide-table-never-answered.md) | A table of more than 32 columns was admitted, though its bands and series could not be decoded | A sensor can measure 32 columns at most. |
| [wipe-repeated-by-next-actor](wipe-repeated-by-next-actor.md) | A new actor repeats a wipe, and takes the readings of the node's next life | One more round trip before such a boot, if the fault was shorter than a call. |
| [wipe-takes-unread-reports](wipe-takes-unread-reports.md) | A wipe of the base took reports that nobody had read, and ended the revisions of incomplete windows | The windows are fetched twice, as far back as the logs reach. |
| [wipe-trusts-what-was-sent](wipe-trusts-what-was-sent.md) | A wipe still took windows from a client that was cut off, frozen, slower than another, or yet to read | A watching client makes up to one request a second, and a quiet stream carries a comment every second, not every five. `clients.cursor` has a new form; an old one counts as 0. `run.json` may have `outlived_wipe`. |
| [wiped-base-never-reports-owed-windows](wiped-base-never-reports-owed-windows.md) | The windows from a wipe of the base until two minutes after it reached nobody | The skipped windows are fetched from the logs, which takes air. |
| [write-over-is-not-synced](write-over-is-not-synced.md) | After a failed sync, a power cut brought back a refused change, or spoilt the store | One more sync after such an error. |
| [written-off-follower](written-off-follower.md) | A probe that returned in silence was named in first reports for up to 200 s | Such a source, if it is dead for good, costs one probe (about 17 mJ at three hops) in every round whose window needs it, and that window's report waits for the probe. |
| [written-off-returns-late](written-off-returns-late.md) | A source that had been away for over 22 minutes was named by the first report after its return | While a source is GONE, reports that name it come 10 s after their window, not 1 s. |
