# Bugs: the API, the console, MQTT and the commands

| entry | what went wrong | what the fix cost |
|---|---|---|
| [a-theft-waits-its-turn](a-theft-waits-its-turn.md) | A stolen node's keys worked until its retirement had been planned | A refused request may have changed the key |
| [added-rows-pass-for-the-window](added-rows-pass-for-the-window.md) | A file of a revision's added rows passed for its whole window | `window_status` has two more values, and is now also in Parquet's metadata and at the head of GeoJSON. |
| [alert-misses-windows](alert-misses-windows.md) | The metric that the guide said to alert on missed half the windows with matches | Alerts must move to the counters. |
| [base-crashes-as-it-starts](base-crashes-as-it-starts.md) | A base could crash just after its start, as it filled a cache in the deployment that was being sent to the planner | None. |
| [bounds-under-tls](bounds-under-tls.md) | The bounds on unread answers, downloads and handshakes did not hold under TLS, and an export was cut short in silence | An export up to the present is refused while the base does not answer. |
| [broker-asks-too-late](broker-asks-too-late.md) | What a wipe took from the broker was asked for only when its thread ran | None. |
| [broker-drops-a-long-queue](broker-drops-a-long-queue.md) | A consumer that was set up as the guide said lost reports after 12 minutes away | A queue with no limit grows for a consumer that never returns. |
| [broker-hangs-up-on-a-large-report](broker-hangs-up-on-a-large-report.md) | A broker's refusal of a large report was logged only as a disconnection | A link that breaks twice during one report is logged in the same way. |
| [broker-refuses-reports](broker-refuses-reports.md) | Reports that the MQTT broker refused were counted as delivered | A broker that speaks only 3.1.1 gets nothing: the log says so, and the backlog grows. |
| [cap-readers-hold-the-loop](cap-readers-hold-the-loop.md) | Readers of the CAP feed held up the base's loop | A standby writes the feed from its own copy, as it does the list of alarms. It takes an alarm of an early release for an exercise only if the emulator is on its own machine. |
| [change-after-the-end](change-after-the-end.md) | A text that was still being planned as the run ended was confirmed, though the folder was written | None. |
| [cli-tracebacks](cli-tracebacks.md) | Bad input to a command gave a traceback, and the exit code of a refusal | A file of SQL that is not UTF-8 is refused, where its text used to be changed in silence. |
| [columns-known-by-name](columns-known-by-name.md) | Times and places of rows were guessed from the names of columns | A `node` or `ts` that comes out of `COLUMNS(...)`, a PIVOT, a recursive query or a subquery's arithmetic no longer gets a place or a time. |
| [console-forgets-revised-windows](console-forgets-revised-windows.md) | After a rollback, the console showed no data over windows that were complete | None. |
| [console-hangs-on-details](console-hangs-on-details.md) | The console stayed green while the base was frozen | The details may follow a second later. |
| [console-old-no-matches](console-old-no-matches.md) | The console showed a dropped text's "No matches" for the query that took its name | After a replacement or a new table, a dry query shows "No data yet" until its first new window. |
| [console-reloads-on-401](console-reloads-on-401.md) | Whoever took a stopped run's port could make an open console load a sign-in page | After a resumption the operator must open the address, or reload. |
| [console-tabs-use-up-connections](console-tabs-use-up-connections.md) | Six tabs of the console used up the browser's connections | A fifth request each second, and a report shows up to a second later. |
| [ctrl-c-cancels-anothers-question](ctrl-c-cancels-anothers-question.md) | Ctrl-C on `query once` cancelled the same question of another operator | Each of the two counts against the eight that may wait, and is priced in full, though the second fetches only what the first lacked. |
| [cwd-on-import-path](cwd-on-import-path.md) | A Python file in the working folder was run by processes that hold the key and the tokens | None. |
| [display-key-and-standbys](display-key-and-standbys.md) | A client gave away the display key, a standby lost the client's address and a refusal, and a slow wire lost its session | A wall display must be opened once more. |
| [download-over-http-1-0](download-over-http-1-0.md) | Over HTTP/1.0, a download that was cut short passed for the whole window | Over HTTP/1.0 a download takes twice the processor time, and its first byte waits for the count. |
| [dropped-text-in-the-api](dropped-text-in-the-api.md) | The API showed a dropped text's window for the query that took its name | A resumed query has no newest window, and no `window_` metrics, until it reports again. |
| [exit-code-blames-the-input](exit-code-blames-the-input.md) | A command's exit code said "bad input" for a full disk, and for a file that had been half carried out | The Python client raises `Refused` for 507, where it raised its parent `ApiError`. |
| [filtered-stream-hides-lost-reports](filtered-stream-hides-lost-reports.md) | A client of one query could not tell that reports had been lost, and got rows twice | One more field in each report, and in the store. |
| [fleet-change-never-ends](fleet-change-never-ends.md) | A change of the fleet never ended while any table was loaded every few seconds | The next load waits while the change is planned once more. |
| [frame-counters-reset](frame-counters-reset.md) | Two counters of the metrics fell to zero when the base restarted | They are up to a round old, and a crash leaves that round's frames uncounted. |
| [frozen-explainer](frozen-explainer.md) | A stopped planning process hung every plan, and then the whole API | A look at `/proc` five times a second, while a plan is being made. |
| [idle-connections](idle-connections.md) | Silent connections with no token locked the API | Under the usual limit of 1,024 files, 256 viewers and 128 operators can be connected at once. |
| [leave-is-dropped](leave-is-dropped.md) | A busy base dropped a viewer's request to leave | None. |
| [load-is-planned-on-the-loop](load-is-planned-on-the-loop.md) | A table load beside a change of the fleet held up the base | A change of the fleet waits for a load or a submission that is under way. |
| [many-viewers-keep-the-broker-away](many-viewers-keep-the-broker-away.md) | Beside a thousand viewers, the base could not reconnect to its broker | It leans on how the library's loop is written, and holds for any use of the library in the base's process. |
| [mqtt-backlog-dropped](mqtt-backlog-dropped.md) | Reports that still waited for the MQTT broker at a run's end were never sent | A run whose broker is away ends 30 s later. |
| [mqtt-guide-takes-lost-reports](mqtt-guide-takes-lost-reports.md) | A consumer that followed the guide took lost reports after those that replaced them | None. |
| [new-node-has-a-dead-sensor](new-node-has-a-dead-sensor.md) | A node that was asked before its first sample raised `mesh.dead_sensor` | A sensor that is dead as its node returns is an alarm only at that node's next word. |
| [place-lapses-at-once](place-lapses-at-once.md) | A client's place lapsed as soon as it was taken | Each request for reports goes through the places once. |
| [plans-answer-500-after-a-retirement](plans-answer-500-after-a-retirement.md) | Previews and plans answered 500 after a retirement | Nothing |
| [port-can-be-taken](port-can-be-taken.md) | While the base was down, any user could listen on its port and read the operator's token | A console must be signed in again after `--resume`. `api.json` and `GET /identity` have gained temporary tokens. |
| [proxy-answers-for-the-base](proxy-answers-for-the-base.md) | Behind a proxy, a restart of the base ended every watch, and an admitted query was printed as refused | A command that gets a 500 exits 3, and not 2. |
| [proxy-holds-the-stream](proxy-holds-the-stream.md) | Behind nginx a watcher got no report, and said that the base was down | None. |
| [reader-before-its-query](reader-before-its-query.md) | A client that came before its query did not count as a reader | `clients.cursor` may hold names that no query ever takes. |
| [repeated-change-answered-otherwise](repeated-change-answered-otherwise.md) | A change that was sent again, because its answer was lost, could be answered falsely | Loading the same table again no longer makes a new version. |
| [replace-overwrites](replace-overwrites.md) | Replace overwrote a colleague's text, and restarted a stopped query | A dropped query must be submitted, and a paused one resumed. |
| [replacement-in-other-case-silences-stream](replacement-in-other-case-silences-stream.md) | Replacing `wet` by `Wet` silenced its stream | A name cannot be used again in another case, even after a drop. |
| [scheduled-query-takes-a-paused-name](scheduled-query-takes-a-paused-name.md) | A scheduled submission took the name of a paused query | Such a submission through the API now leaves a refused record in the history too, as most refusals do. |
| [service-logs-on-a-bad-disk](service-logs-on-a-bad-disk.md) | A torn line spoils the next audit record, and a full disk floods the terminal | None. |
| [slow-downloads-shut-out-other-viewers](slow-downloads-shut-out-other-viewers.md) | Four slow downloads hold up every other viewer's | Still open. |
| [stalled-downloads](stalled-downloads.md) | Downloads that nobody read filled the base's memory | A fifth download waits for its turn. |
| [state-folder-open-to-other-users](state-folder-open-to-other-users.md) | Another user of a cluster's machine could make the nodes write into any file of Ray's user | Users who share a machine each need their own `MESHJOIN_STATE`. |
| [stopping-service-answers-500](stopping-service-answers-500.md) | A request under way as the service stopped got a 500 with no reason | None. |
| [submission-over-a-paused-query](submission-over-a-paused-query.md) | A submission overwrote the text of a paused query | None. |
| [suspended-watch-gives-up](suspended-watch-gives-up.md) | A watcher that was suspended gave up on waking, without trying again | It gives up one try later. |
| [tags-can-be-guessed](tags-can-be-guessed.md) | Nothing limited guesses at a 32-bit tag, and the tag did not cover the request for an acknowledgement | A guesser can deafen a receiver, as a jammer can. |
| [thawed-base-passes-on-an-old-change](thawed-base-passes-on-an-old-change.md) | A frozen base passed on an old change, which undid a confirmed one | A change travels twice. |
| [token-in-a-path-is-logged](token-in-a-path-is-logged.md) | A token in a request's path or body was written to the logs | None. |
| [values-changed-in-delivery](values-changed-in-delivery.md) | Some values did not leave the base as DuckDB gave them | The Python client gives a `Decimal` where a float would be wrong. |
| [viewer-releases-a-place](viewer-releases-a-place.md) | A viewer could release the place of a client with the operator's token | In `clients.cursor`, a viewer's name begins with `viewer:`. |
| [watch-hung-up-on-its-reports](watch-hung-up-on-its-reports.md) | A lagging watcher missed a run's last reports | A watcher has two connections for up to a second, and holds the cursor back for that much longer. |
| [watch-spoke-for-every-query](watch-spoke-for-every-query.md) | `query watch NAME` set a cursor for every query | None. |
| [submit-becomes-discard](submit-becomes-discard.md) | The first keystroke turned the editor's Replace button into Discard | None. |
| [superseded-base-calls-out](superseded-base-calls-out.md) | A base that thawed could make an alert that had ended fire for a day | One read of etcd for each message. |
| [digest-leaves-early](digest-leaves-early.md) | A digest left early, without the worse news that set it off | None. |
| [add-table-drops-wide](add-table-drops-wide.md) | `fleet add-table` made a wide column narrow | A table that was added so stays narrow, and must be added again under another name. |
| [api-process-that-hangs-early-stays](api-process-that-hangs-early-stays.md) | An API process that hung as it started was never replaced | A machine on which a start takes over two minutes never serves. |
| [audit-drops-body-of-receiver-names](audit-drops-body-of-receiver-names.md) | A name that began with `receiver` kept a body out of the audit log | None. |
| [documented-gateway-version-refused](documented-gateway-version-refused.md) | A gateway that was built from its page was turned away | None. |
| [export-ends-at-the-api-clock](export-ends-at-the-api-clock.md) | An export lacked a window whose report had already come | One exchange between the two processes for each export. |
| [export-invents-a-gap-at-a-replacement](export-invents-a-gap-at-a-replacement.md) | An export had a gap where a text was replaced, and none where it was paused | None. |
| [filtered-total-is-exported-as-instantaneous](filtered-total-is-exported-as-instantaneous.md) | A rain total was exported as a value at one moment | Such series change their type, which a FEWS import may have to be told. |
| [frame-counter-falls-with-retired-gateway](frame-counter-falls-with-retired-gateway.md) | The count of rejected frames fell when a gateway was retired | None. |
| [https-cuts-a-slow-reader](https-cuts-a-slow-reader.md) | HTTPS cut a slow reader off | A closing connection may keep its place in the pool for longer. |
| [idle-client-finds-healthy-base-unreachable](idle-client-finds-healthy-base-unreachable.md) | A client that paused for 5 s found a healthy base unreachable | Idle connections hold their files for longer, within their role's share. |
| [lookup-name-drops-a-fews-series](lookup-name-drops-a-fews-series.md) | A lookup table's column took a series out of a PI file | `x` and `y` now count as columns of `nodes.csv`, and get no series. |
| [moved-gauge-takes-its-past-to-another-fews-series](moved-gauge-takes-its-past-to-another-fews-series.md) | A moved gauge took its past to another station's series | A gauge that has moved is in two series of one file. |
| [newest-window-sticks-after-longer-text](newest-window-sticks-after-longer-text.md) | The newest window stayed the old text's, for as long as the new window is | None. |
| [numpy-milliseconds-are-read-as-seconds](numpy-milliseconds-are-read-as-seconds.md) | A number out of a data frame was read as seconds | A `numpy.datetime64` is now refused. |
| [overlapping-gauges-rename-the-fews-series](overlapping-gauges-rename-the-fews-series.md) | Five minutes of two gauges side by side cost a station its series for good | None. |
| [remote-client-spoils-shared-answers](remote-client-spoils-shared-answers.md) | One remote client spoilt everyone's status | None. |
| [removed-operators-changes-go-on](removed-operators-changes-go-on.md) | A removed operator's waiting changes were still made | One more search of the tokens for each change. |
| [repeated-fleet-change-is-refused](repeated-fleet-change-is-refused.md) | A change of the fleet with two steps on one node was refused when it was repeated | A change is tried against each earlier one that has only its nodes. |
| [repeated-removal-is-refused](repeated-removal-is-refused.md) | A repeated removal was refused | One more commit for each removal. |
| [replaced-text-empties-its-exported-column](replaced-text-empties-its-exported-column.md) | After a new text, an exported column was empty | A program that read `peak_1` must read `peak`. |
| [shortened-window-blocks-the-fews-export](shortened-window-blocks-the-fews-export.md) | A shorter window blocked the PI export for good | The earlier text's value at that moment is only in the other formats. |
| [shown-query-cannot-be-replaced](shown-query-cannot-be-replaced.md) | A text that held its own version line could never be replaced | None. |
| [station-export-forgets-a-moved-gauge](station-export-forgets-a-moved-gauge.md) | A station's export had another station's rain | What a node logged before it was added, or after it was retired, is no longer in its station's export. |
| [stopping-base-answers-500](stopping-base-answers-500.md) | A stopping base answered 500 | None. |
| [token-in-utf16-body-is-taken](token-in-utf16-body-is-taken.md) | A token in a UTF-16 body passed the guard | One more pass over each body. |
| [viewers-hold-up-operators-status](viewers-hold-up-operators-status.md) | Viewers held up an operator's status | Up to eight such requests a second reach the base's process from each API process, for each path, where four did. |
| [idle-connections-push-out-a-stream](idle-connections-push-out-a-stream.md) | Idle connections pushed out a stream | None. |
| [mistyped-path-audits-a-password](mistyped-path-audits-a-password.md) | A mistyped path put a receiver's password into the audit log | None. |
| [old-change-undoes-a-later](old-change-undoes-a-later.md) | A change with no ticket can undo a later one (open) | None. |
| [standby-shows-the-old-fleet](standby-shows-the-old-fleet.md) | A standby showed the old fleet after a change had been confirmed | One more read of the catalog in each API process after a change. |
| [thawed-machine-answers-from-the-past](thawed-machine-answers-from-the-past.md) | A machine that had been paused answered with a table that had been replaced | The barrier before an answer takes 1 to 2 ms longer, and a sync on each member. |
| [watch-gives-up-after-a-minute](watch-gives-up-after-a-minute.md) | `query watch` gave up on a base that was away for a minute | A base that is gone for good ends the command a minute later. |
| [export-mixes-a-position-into-a-column](export-mixes-a-position-into-a-column.md) | An exported column held one text's rain and another's position | None. |
| [fews-series-split-when-grouped-by-station](fews-series-split-when-grouped-by-station.md) | After a text grouped by station, a PI file split or misplaced its series | Two places of one window that come to the same `locationId` are now refused, where the file had two series that no reader could tell apart. |
| [new-fleet-change-passes-for-a-repeat](new-fleet-change-passes-for-a-repeat.md) | A new change of the fleet was confirmed as a repeat, and not made | None. |
| [refused-change-is-tried-for-ever](refused-change-is-tried-for-ever.md) | Among several bases, a change that got 503 was tried for ever | None. |
| [eight-digit-seconds-pass-for-a-date](eight-digit-seconds-pass-for-a-date.md) | From day 116, a time in seconds passed for a date | `20260701` must be written `2026-07-01`. |
| [export-rounds-a-long-integer](export-rounds-a-long-integer.md) | An export rounded an integer to a double | The windows of such a text are read twice, the first time before the download's turn. This was not timed. |
| [export-resets-permissions](export-resets-permissions.md) | `export --out` reset its file's permissions | None. The owner and any access list are still not carried over. |
| [slow-export-fails-among-standbys](slow-export-fails-among-standbys.md) | Among several bases, a slow export failed | A base that freezes during an export is given up after 120 s, not 20. |
| [watch-calls-a-removed-report-lost](watch-calls-a-removed-report-lost.md) | `query watch` called a report lost that had been removed as old | None. |
| [lone-base-ignores-tickets](lone-base-ignores-tickets.md) | A base that ran alone ignored tickets | Each change is sent twice. |
| [standby-tokens-never-renew](standby-tokens-never-renew.md) | Temporary tokens outlived a restart of several bases | A read of etcd each second. |
| [refused-changes-renew-each-other](refused-changes-renew-each-other.md) | Several changes that were being turned away got no answer | A 428 can wait for a rival. |
| [repeat-after-a-restore-undoes-a-move](repeat-after-a-restore-undoes-a-move.md) | A repeated change of the fleet undid a later one, after a restore or an upgrade | Other steps with the same effect can pass for a repeat. |
| [map-load-overwrites-another-layer](map-load-overwrites-another-layer.md) | `map load` replaced another file's layer | None. |
| [base-crashes-on-other-pythons](base-crashes-on-other-pythons.md) | No base could start on conda-forge's Python | None. |
| [standbys-cannot-reach-each-other](standbys-cannot-reach-each-other.md) | With `[https]`, standbys answered every change with 503 | No TLS proxy between bases. |
| [fleet-takes-too-many-tables](fleet-takes-too-many-tables.md) | The fleet took more sensor tables than a packet can name | None. |
| [export-skips-a-dropped-window](export-skips-a-dropped-window.md) | An export had no row for the time that a drop had cost | None. |
| [standby-shares-a-partial-status](standby-shares-a-partial-status.md) | A standby gave a status that lacked nodes | None. |
