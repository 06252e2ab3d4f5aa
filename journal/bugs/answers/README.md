# Bugs: answers

| entry | what went wrong | what the fix cost |
|---|---|---|
| [ageing-window-asks-for-ever](ageing-window-asks-for-ever.md) | The partner of a long-dead source was asked for the same span for ever | None. |
| [bad-window-ends-query](bad-window-ends-query.md) | One window's division by zero ended a query for good | Reports gain `failure`, queries lose `suspended`, and the store's schema is version 3, so an older store is refused, and left as it is. |
| [calibration-overflows-a-rating](calibration-overflows-a-rating.md) | A gain on one gauge made a cubic rating overflow at all of them, in a flood | A corrected column takes 128 bits at the base |
| [cast-that-fails-within-the-limits](cast-that-fails-within-the-limits.md) | A cast that fails for readings within a table's `limits` was admitted | Two more trial windows at admission |
| [chained-aggregate-fails](chained-aggregate-fails.md) | The checks on a query overlooked the column before the dot of a chained call | None. |
| [correction-is-squeezed-into-the-raw-column](correction-is-squeezed-into-the-raw-column.md) | A gain was rounded away, a datum was clipped, and corrected totals went to FEWS as originals | A corrected table's totals are planned twice, and its results have more places |
| [corrupt-answer-crashes-base](corrupt-answer-crashes-base.md) | One query's corrupt answer took the base down | One more pass over each answer, inside the sandbox. |
| [corrupt-record-wrong-total](corrupt-record-wrong-total.md) | A damaged record in a log passed for a pause, so a total lacked its reading and was not provisional | A source with a damaged record is excluded from the summaries of that window. |
| [crash-takes-back-a-word](crash-takes-back-a-word.md) | A restore by hand turns a complete window into an incomplete one for good | One more write and sync of flash for each round or answer in which a source speaks: a third more at the usual rates, spread over the ring. |
| [deep-expression-crashes-base](deep-expression-crashes-base.md) | A chain of 400 casts passed planning, and then killed the base | A query that is nested more deeply is refused. |
| [distinct-collate-duplicates](distinct-collate-duplicates.md) | A `DISTINCT` listing published two spellings of one value | Those queries are refused, with what to write instead. |
| [equated-interval-fails-every-window](equated-interval-fails-every-window.md) | `<> INTERVAL 10 SECONDS` beside a timestamp that is called `ts` failed in every window | Planning such a query binds it once or twice more. |
| [evidence-vouches-for-another-plan](evidence-vouches-for-another-plan.md) | After an upgrade, evidence for a text's old plan vouched for its new one | The keys in stored evidence are longer. |
| [excluded-node-in-hopping-total](excluded-node-in-hopping-total.md) | No fast test noticed when an excluded node was left in a hopping total | None. |
| [flag-column-splits-a-fews-location](flag-column-splits-a-fews-location.md) | A column computed from readings split a station into several locations in FEWS, and a series by station had no position | A query that groups by such a text needs `--place` |
| [fleet-change-keeps-an-outdated-plan](fleet-change-keeps-an-outdated-plan.md) | A change of the fleet just after a restore was confirmed, and then ignored | None. |
| [frozen-sandbox](frozen-sandbox.md) | A stopped sandbox delayed a query's reports without end | A short-lived thread for each request to the sandbox. |
| [group-by-all-without-a-key](group-by-all-without-a-key.md) | `GROUP BY ALL` with no column and no aggregate gave one row for each source | Its matching readings come to the base. |
| [impossible-cast-fails-every-window](impossible-cast-fails-every-window.md) | `ts = INTERVAL '1 minute 30 seconds'` was admitted, and failed in every window | A new text is bound once more. |
| [interval-beside-a-window-function](interval-beside-a-window-function.md) | An `INTERVAL` beside a window function that is ordered by `ts` became milliseconds | A text is bound once more for each such interval, and may have at most 40 of them. |
| [join-by-type](join-by-type.md) | A join of one of DuckDB's internal types was admitted, and returned corrupt values | None. |
| [join-on-an-expression-hides-a-tie](join-on-an-expression-hides-a-tie.md) | A lookup join on an expression of its key hides a tie | None: [ties are broken](../../decisions/ties.md). |
| [leaver-is-blamed-for-its-partner](leaver-is-blamed-for-its-partner.md) | A retired gauge was left out whole for its partner's gap | The partner is named, and its other rows are provisional. |
| [leavers-digest-passes-for-empty](leavers-digest-passes-for-empty.md) | A retired gauge's readings vanished from a join's last revision, unnamed | None. |
| [long-summary-hides-a-dead-sensor](long-summary-hides-a-dead-sensor.md) | Flags and totals of several rounds never listed a dead sensor in `no_reading` | A bit or a few in a batch that has a blank source as such a window ends. |
| [lost-write-at-the-oldest-record](lost-write-at-the-oldest-record.md) | A write that the flash confirmed and did not keep can make overwritten readings pass for a pause | The format of the flash changes, but not the size of a record. |
| [name-with-two-meanings](name-with-two-meanings.md) | A name that DuckDB binds to something else was pushed down, and complete windows were wrong | Such conditions are left to the base. |
| [nan-constant-crashes-the-base](nan-constant-crashes-the-base.md) | A NaN constant crashed the check of casts | None. |
| [nearest-join-false-rows](nearest-join-false-rows.md) | A `NEAREST` join was taken for a listing, so the second nearest probe was published for good | None. |
| [new-text-overtakes-the-old](new-text-overtakes-the-old.md) | After a change of a table or a text, a query's windows came out of order | A new text's first reports may wait, up to the deadline of the old one's last window, or for its slow answers. |
| [old-edition-unreadable](old-edition-unreadable.md) | A base that restarted while a new query plan was spreading threw away the far mesh's batches | One more value in the store, of 32 KB at most, and five plans to load at a start. |
| [order-after-parentheses-counts-partials](order-after-parentheses-counts-partials.md) | An `ORDER BY` after a SELECT in parentheses was run over partial totals | Its matching readings come to the base. |
| [own-order-and-collations](own-order-and-collations.md) | Breaking ties changed what `lead` and its like mean, and a collation left ties open | Some queries with a collation are refused. |
| [parser-hangs-base](parser-hangs-base.md) | A malformed query of 500 bytes hung the base for days | Such texts are refused. |
| [partner-overwrites-what-waits](partner-overwrites-what-waits.md) | A reachable probe overwrote the readings that an absent gauge would have matched | The partners of a source that stays away answer a request every hour, and send the readings that pass their own predicates. |
| [passing-failure-is-final](passing-failure-is-final.md) | A window that had an answer was failed for good, because its sandboxes were killed or it was never tried | A query that always overruns spends 15 s on every window in the end, even after it is dropped. |
| [past-is-read-with-todays-fleet](past-is-read-with-todays-fleet.md) | After a swap, a mark lay on the wrong gauge, and the desk's rules split a station in two | The rules need a `station` column |
| [percentile-is-a-listing](percentile-is-a-listing.md) | A percentile written with `WITHIN GROUP` was taken for a listing, and published a false row for good | A SELECT or a join in parentheses of its own is now a summary, as the verifier always took it to be. |
| [pivot-after-cross-join](pivot-after-cross-join.md) | A `WHERE` was pushed beneath an `UNPIVOT`, and a complete window had a wrong count | Such a query ships all its readings. |
| [proof-of-old-readings-is-let-go](proof-of-old-readings-is-let-go.md) | A summary of the past dropped a source whose readings were all stored | One small row in the store every ten minutes. |
| [question-calls-hole-late](question-calls-hole-late.md) | A question about a span with a reboot waited out its patience, and called the hole `late` | None. |
| [question-hides-doubtful-stamps](question-hides-doubtful-stamps.md) | A question said nothing of stamps that were in doubt | Nothing |
| [question-reuses-an-old-table](question-reuses-an-old-table.md) | A question that was asked after a table had changed was answered from the old table | A retry that crosses a change of any table makes a second question. |
| [reader-believes-its-inputs](reader-believes-its-inputs.md) | A query over reports counted marked readings and windows that straddle its own, and named false holes. A later sensor table with an input's name stopped the base | Readers that do not line up are refused |
| [replayed-wave](replayed-wave.md) | A lost wave that was replayed four rounds later was taken for the present round | With rounds under 7.5 s, a relative wave is dropped after four rounds in a queue, where it used to wait 30 s. |
| [retired-nodes-partners-wrap](retired-nodes-partners-wrap.md) | A retired node's partners were not fetched before their logs wrapped | Partners are asked once, minutes after a dead node is retired. |
| [rewritten-queries-differ](rewritten-queries-differ.md) | Three kinds of query got other rows from the mesh than from DuckDB | The queries that are no longer pushed down send their readings instead of totals. |
| [rows-after-a-restart](rows-after-a-restart.md) | `query watch --rows` died when the base restarted | `rows` and `answer` take two minutes to give up on a base that has gone. |
| [sealed-frame-crashes-base](sealed-frame-crashes-base.md) | One frame under the right key, with a huge number in it, raised an exception in the base | None. |
| [standby-exports-lose-earlier-seasons](standby-exports-lose-earlier-seasons.md) | After a new `commissioned`, a standby's exports lacked all before that date | None. |
| [sensor-stops-in-mid-round](sensor-stops-in-mid-round.md) | A sensor that stopped or started in mid-round passed for dry | A few bytes when a sensor stops or starts. |
| [star-gives-a-name](star-gives-a-name.md) | A name that a star's `RENAME` gave was taken for another, and complete windows were wrong | Such a subquery's conditions on the outer table are left to the base. |
| [star-like-hides-provisional](star-like-hides-provisional.md) | After an item that stands for several columns, a total that lacked a gauge was not provisional | More rows of such queries are provisional while a source is missing. |
| [static-join-names-strangers](static-join-names-strangers.md) | A join on a condition that no node can test named nodes that are no source | Planning such a query lists its pairs of stations, and the plan gains up to two columns. |
| [static-sum-is-taken-for-rain](static-sum-is-taken-for-rain.md) | After a change, a total of a static value was filled from that of the rain | None. |
| [table-change-misses-replaced-text](table-change-misses-replaced-text.md) | A change of a lookup table did not reach a replaced text that was still reporting | Such a successor is judged again even if it does not read the table, and its refusal refuses the table. |
| [table-changes-its-types](table-changes-its-types.md) | One word in a lookup table's key failed every window | A change of type must be declared, and a query whose cast would fail is refused. |
| [table-poisons-queries](table-poisons-queries.md) | A table with a nameless column was confirmed, and then broke every new query and killed the base | Such tables are refused. |
| [tie-changes-firm-row](tie-changes-firm-row.md) | A tie in `arg_max` was broken another way when an unrelated gauge returned, so a row that was not provisional changed | More rows are provisional while a source is missing: all those of `stddev`, of `arg_max` over a join, and the like. |
| [ties-under-a-join](ties-under-a-join.md) | Under a join, the strategy decided which rows `LIMIT` and `DISTINCT ON` kept | Such queries need a longer `ORDER BY`. |
| [unreadable-polygon-suspends-query](unreadable-polygon-suspends-query.md) | A table of polygons that no query could read was confirmed | A file with measures (XYZM) must be exported without them. |
| [wave-between-rounds](wave-between-rounds.md) | A relay closed a round that its plan does not have, and its parent took that for a true round | A few full waves, from a relay that has missed a change of plan. |
| [wave-of-another-plan-after-reboot](wave-of-another-plan-after-reboot.md) | A child that had rebooted remembered no change of plan, and its wave was read under the old one | Five full waves after each reboot, with the default deadline. |
| [wave-of-another-plan](wave-of-another-plan.md) | A relay that missed a change of the round's length read its child's wave under the old plan, and a wrong total was called complete | No byte of the format changes. |
| [wave-replayed-into-a-new-plan](wave-replayed-into-a-new-plan.md) | A lost wave of the old plan was replayed, and read as a round of the new one | See [wave-of-another-plan](wave-of-another-plan.md). |
| [changes-are-backdated-after-an-outage](changes-are-backdated-after-an-outage.md) | Changes were backdated after an outage | A base that has booted with no gateway and no NTP takes no such change, and its reports are late, until it has one. |
| [old-node-is-let-in](old-node-is-let-in.md) | A node with other packets was not turned away | Nodes of `a52fd728` are turned away too, so nodes and gateways must be upgraded together. |
| [replaced-gauge-is-left-out-by-its-name](replaced-gauge-is-left-out-by-its-name.md) | A replaced gauge was left out of a ranking by name | In that window the two gauges can truly tie, as under `GROUP BY node, name`, and either may then come first. |
| [upgrade-changes-rows-of-an-old-listing](upgrade-changes-rows-of-an-old-listing.md) | After an upgrade, old reports had another column and other rows | Such a window can change from `listing` to `summary`, so a reader must go by each report's `kind`. |
| [upgrade-lists-dated-readings-twice](upgrade-lists-dated-readings-twice.md) | After an upgrade, a listing had each reading under two dates | The SQL of such a revision runs twice, and the rows that it adds are in 1970 like those before them. |
| [upgrade-repeats-rows-of-an-open-window](upgrade-repeats-rows-of-an-open-window.md) | After an upgrade, a revision repeated the pairs that its window had published | One read of a window's chunks on the base's loop for each try at its first revision after such an upgrade. |
| [upgraded-summary-stays-incomplete](upgraded-summary-stays-incomplete.md) | A summary that `fc189c9` left incomplete could stay so | If its text is not plain, such a window stays `incomplete`, and says so. |
| [upgraded-join-names-strangers](upgraded-join-names-strangers.md) | An upgraded join by a subquery named a source that is no partner | Such a text is planned twice at a start. |
| [arg-max-field-name](arg-max-field-name.md) | A row that was cast to text named a field least_arg_max | In such a query a tie need not go to the least value, unless the call is given a name. |
| [complete-total-lacks-a-reading](complete-total-lacks-a-reading.md) | A total that lacked a reading was reported complete | A source reads its log once for each length of window that is due, not once for all. |
| [dead-sensor-passes-for-dry-after-a-reboot](dead-sensor-passes-for-dry-after-a-reboot.md) | A dead sensor passed for dry in a window that ended with a longer one | None. |
| [late-batch-completes-a-window-empty](late-batch-completes-a-window-empty.md) | A batch that came very late completed its windows without their matches | None. |
| [long-totals-share-a-view](long-totals-share-a-view.md) | A second long total called its working sensors dead | None. |
| [lost-slice-is-never-fetched](lost-slice-is-never-fetched.md) | A slice that was lost on its way was never asked for | Each lost slice takes a request and a digest. |
| [question-makes-complete-windows-lack-readings](question-makes-complete-windows-lack-readings.md) | After a question, complete windows lacked the readings that it had fetched | Those readings are stored twice, and a load also reads the questions' readings of its span. |
| [reboots-starve-a-later-window](reboots-starve-a-later-window.md) | Reboots in a long window kept a later, short one incomplete | None. |
| [stray-digest-empties-a-proved-window](stray-digest-empties-a-proved-window.md) | A stray digest emptied a window that had been proved from readings | None. |
| [ties-in-asof](ties-in-asof.md) | The strategy decided ties in ASOF joins and unusual calls of arg_max | The base joins such a window once more, which admission does not price. |
| [total-ending-in-mid-round-never-completes](total-ending-in-mid-round-never-completes.md) | A total whose window ended in mid-round was never completed | None. |
| [wiped-newcomer-has-no-gap](wiped-newcomer-has-no-gap.md) | An added node that was wiped had no gap for its earlier readings | The gap of a node that is switched on late begins with the window. |
| [newcomers-overwritten-past-passes-for-complete](newcomers-overwritten-past-passes-for-complete.md) | What an added node's log lost after it was added was left out of a complete total | A change to wire 4. A log that had wrapped before its node was added gives a gap too. |
| [zoned-window-keeps-24-hours](zoned-window-keeps-24-hours.md) | A zoned window kept 24 hours on a day of 23 or 25 | Such windows end an hour sooner or later than they did, on two days of the year. |
| [old-gateway-is-let-in](old-gateway-is-let-in.md) | An upgraded base took in the old release's gateway, and its nodes | Gateways must be upgraded with the base. |
| [lost-partner-takes-a-leaver](lost-partner-takes-a-leaver.md) | A partner that was lost as a window ended took a retired gauge out of it | Protocol: the plan names a leaver's partners. One more edition of it after a retirement. |
| [new-season-empties-exports](new-season-empties-exports.md) | After a new `commissioned`, exports left out all that came before | None. |
| [import-loses-flags-to-a-skipped-comment](import-loses-flags-to-a-skipped-comment.md) | An import ignored flags beside a skipped comment | None. |
| [import-gives-standard-time-a-summer](import-gives-standard-time-a-summer.md) | An import passed over words beside a region's name | More headers need `--zone`. |
| [import-skips-matched-folder](import-skips-matched-folder.md) | An import skipped the folders that a pattern matched | None. |
| [edited-settings-change-the-past](edited-settings-change-the-past.md) | An edited precision or origin changed rows that had been published | An origin cannot be corrected after the first start. |
| [unpivot-loses-place-and-time](unpivot-loses-place-and-time.md) | `node` and `ts` gained no place or time through `UNPIVOT`, or an alias that was used again | Those rows have more columns. |
| [at-once-forgets-stored-readings](at-once-forgets-stored-readings.md) | A query that began at once left out readings that the base had stored | One more read of the store for each load. |
| [union-hides-an-open-order](union-hides-an-open-order.md) | A `UNION` hid an order that left ties | Those texts are refused. |
| [set-operations-hide-ties](set-operations-hide-ties.md) | A set operation or a column's number hid a tie, which the strategy then broke | Those texts are refused. The base joins a window with a `LIMIT` once more. |
| [conditions-hide-a-tie](conditions-hide-a-tie.md) | Conditions that exclude each other, or a star, hid a tie | An order by a replaced `ts` is refused unless that is only shifted. |
| [settled-order-is-refused](settled-order-is-refused.md) | A row of totals, bands of one value, or `COLUMNS` was refused for a tie that cannot happen | None: [ties are broken](../../decisions/ties.md). |
| [first-time-of-a-slot-is-taken-to-tie](first-time-of-a-slot-is-taken-to-tie.md) | An order by the first time of each slot was refused | None. |
| [with-hides-an-open-order](with-hides-an-open-order.md) | `WITH` hid an order that left ties | Those texts are refused. |
| [last-gauge-of-a-threshold-loses-its-rows](last-gauge-of-a-threshold-loses-its-rows.md) | A retired gauge lost its rows if those that stayed shared one threshold | One more fragment in the plan, for that leaver's windows. |
| [restart-believes-a-slow-clock](restart-believes-a-slow-clock.md) | A base that restarted believed a clock that had leapt back | 503 while the only gateway disagrees. |
| [new-season-inflates-every-drain](new-season-inflates-every-drain.md) | A new season overstated every node's drain | None. |
| [change-during-a-reload-inherits-nothing](change-during-a-reload-inherits-nothing.md) | A change that came while the base was reading its past lost a dead gauge's slices | One small commit after each change of the queries. |
| [empty-cell-changes-the-plan](empty-cell-changes-the-plan.md) | One station's empty cell cost a retired gauge its rows, and a dead one its panes | Those texts have new blocks. |
| [second-lookup-row-changes-the-plan](second-lookup-row-changes-the-plan.md) | A station that alone had two rows in a lookup table changed the others' plan | Such texts have new blocks, with terms for each row. |
| [long-total-asks-for-ever](long-total-asks-for-ever.md) | A total of over a day asked a gauge for the same minute for ever | None. |
| [unowed-window-is-fetched-for-ever](unowed-window-is-fetched-for-ever.md) | A window that would never be reported was fetched ahead without end | None. |
| [upgrade-voids-a-totals-panes](upgrade-voids-a-totals-panes.md) | An upgrade cost a dead gauge its part of a total over a lookup table | An upgraded query keeps its old plan until it is renewed. |
| [join-moves-and-forgets-a-dry-spell](join-moves-and-forgets-a-dry-spell.md) | A join that moved into the mesh forgot that a dead gauge had been dry | One more look through a window's rounds. |
| [weight-has-a-scale](weight-has-a-scale.md) | Another gauge's decimals cost one with two thresholds its panes, and a leaver its rows | None. |
| [ramp-excludes-a-leaver](ramp-excludes-a-leaver.md) | A ramp passed for a weight, so a change of decimals cost a leaver its rows | None. |
| [new-battery-cuts-the-forecast](new-battery-cuts-the-forecast.md) | A new battery cut a relay's forecast | Three more numbers for each node in a checkpoint. |
| [hopping-totals-are-added-up](hopping-totals-are-added-up.md) | FEWS was told to add up totals that overlap | Such a series changes its type. |
| [subquery-in-an-outer-join](subquery-in-an-outer-join.md) | A subquery in an outer join's condition shifted the columns of the next join | Such a query is rewritten. |
| [semi-join](semi-join.md) | A `SEMI JOIN` by distance turned NULLs into numbers | Such a query has no range joins. |
