# Bugs: alarms and receivers

| entry | what went wrong | what the fix cost |
|---|---|---|
| [alarm-names-the-wrong-measure](alarm-names-the-wrong-measure.md) | An alarm gave the new rule's value under the old rule's name | None. |
| [alert-outlives-a-fast-clock](alert-outlives-a-fast-clock.md) | An alert did not end if the base's clock was ahead of Alertmanager's | None. |
| [alertmanager-is-never-sent-the-raising](alertmanager-is-never-sent-the-raising.md) | Alertmanager got an alarm only as an alert that had ended | None. |
| [alertmanager-restarts-unnoticed](alertmanager-restarts-unnoticed.md) | A restart of Alertmanager left a brief alarm too little time to page | One more request every 30 s. |
| [alternative-passes-for-a-guard](alternative-passes-for-a-guard.md) | A low test under `OR` passed for a guard, so an alarm stayed open and hid the next flood | One rare form of guard is not seen. |
| [apprise-is-taken-to-do-what-it-does-not](apprise-is-taken-to-do-what-it-does-not.md) | Apprise's own limits and options repeated, delayed and dropped alarms | `optional`, `retry` and `redirect` in an address do nothing. |
| [blind-rule-passes-for-calm](blind-rule-passes-for-calm.md) | Saturated ground, a blank cell or a mistyped station gave an all-clear in a flood | The first desk rule takes 1.8 times as long to rehearse. |
| [cap-exercise-turns-actual](cap-exercise-turns-actual.md) | An exercise's CAP message became Actual when the emulator stopped | A window that overlaps an exercise at all is one. |
| [change-leaves-a-source-unwatched](change-leaves-a-source-unwatched.md) | A change left a source unwatched, or a rule blind, and did not say so | One query over the stations for each alarm, beside the loop. |
| [changed-rule-is-not-judged](changed-rule-is-not-judged.md) | A changed rule did not judge the newest window | None. |
| [clock-set-back-makes-alertmanager-page-nobody](clock-set-back-makes-alertmanager-page-nobody.md) | With the machine's clock set back, Alertmanager paged nobody | One more request for each delivery. |
| [copy-ends-the-live-alerts](copy-ends-the-live-alerts.md) | A copy of a backup, served beside the real base, ended that base's alerts | A lost alarm's alert fires for as long as no node is heard, up to a day |
| [coverage-skips-what-it-has-not-seen](coverage-skips-what-it-has-not-seen.md) | A river above its rating raised nothing, and a drowned sensor cleared what it had raised | A small commit every two minutes, and a returning source's skipped readings. |
| [dormant-node-is-silent-at-once](dormant-node-is-silent-at-once.md) | A dormant node's first failed ping could raise its alarm | A dormant node that has died is an alarm five minutes later than before. |
| [dropped-draft-raises-alarms](dropped-draft-raises-alarms.md) | A dropped draft raised alarms for a later query of its name | None. |
| [eased-alarm-turns-severe-untold](eased-alarm-turns-severe-untold.md) | An alarm that was answered after it had eased turned severe again untold | A value that wavers about a threshold asks once more, if it was answered below it. |
| [end-of-a-lapse-clears-a-flood](end-of-a-lapse-clears-a-flood.md) | The window with the last seconds of a long lapse gave the all-clear | None. |
| [ended-alarm-hides-a-new-flood](ended-alarm-hides-a-new-flood.md) | An alarm that had ended took in a flood that came after it | None. |
| [exercise-passes-for-real](exercise-passes-for-real.md) | An emulator on another machine gave Actual alerts | The gateway's protocol has one more message, which real gateways never send. |
| [failed-rule-stays-in-memory](failed-rule-stays-in-memory.md) | A rule whose commit failed left its former columns in memory | None. |
| [failing-receiver-is-cleared-untold](failing-receiver-is-cleared-untold.md) | Setting a failing receiver again cleared its alarm | None. |
| [failovers-put-off-failing-receiver](failovers-put-off-failing-receiver.md) | Frequent restarts put off the alarm for a failing receiver | After a restart, one of the mesh's own alarms can come up to a round early. |
| [fleet-change-forgets-a-dead-sensor](fleet-change-forgets-a-dead-sensor.md) | A restart or a change of the fleet took a dead sensor out of `status` | None. |
| [fleet-changes-put-off-silent-node-alarm](fleet-changes-put-off-silent-node-alarm.md) | Each change of the fleet or restart put off a silent node's alarm | Each round's commit has a number more for each node. |
| [greeting-exceeds-500-events](greeting-exceeds-500-events.md) | A greeting had no bound | None. |
| [guards-and-blanks-that-were-not-tried](guards-and-blanks-that-were-not-tried.md) | A guard inside the value or beside `covers` cleared a flood, and a blank went uncounted or unnamed | A side column that `covers` does not name is tried as if there were none. |
| [hung-gateway-counts-as-working](hung-gateway-counts-as-working.md) | A gateway that only pinged counted as working | None. |
| [in-subquery-clears-a-place-with-no-gauge](in-subquery-clears-a-place-with-no-gauge.md) | Under `IN`, an alarm cleared when its place's only gauge was retired | Under those other forms, a retired gauge keeps other places' open alarms unknown too. |
| [infinite-value-raises-nothing](infinite-value-raises-nothing.md) | An infinite value raised nothing, and hid its place's other rows | Its value reads 1.797e308. |
| [jitter-puts-off-a-lost-gateway](jitter-puts-off-a-lost-gateway.md) | The alarm of a lost gateway could come a whole round late | None. |
| [late-waves-starve-an-all-clear](late-waves-starve-an-all-clear.md) | Slow waves kept the readings for an all-clear from being fetched | They can share the channel with the next wave. |
| [late-alarm-pages-nobody](late-alarm-pages-nobody.md) | Through Alertmanager on its defaults, a late alarm paged nobody | A short alarm's alert ends up to 6 minutes late, and a restart or a failed delivery begins that time anew. |
| [late-extreme-flood-is-swallowed](late-extreme-flood-is-swallowed.md) | An extreme flood caused no event if a later, milder alarm was open | An old flood that is no worse than the place's open alarm has no event of its own. |
| [late-flood-at-an-unread-place-is-cleared](late-flood-at-an-unread-place-is-cleared.md) | A late flood at a place that was no longer read got the all-clear | None. |
| [late-flood-keeps-its-mildest-severity](late-flood-keeps-its-mildest-severity.md) | A flood that was learnt by revisions kept the severity of its mildest window | An `escalated` event can follow `cleared`. |
| [levels-of-another-measure](levels-of-another-measure.md) | New thresholds judged an old text's other measure, and rounding hid a filter | More stored rules stay unknown until they are set again. |
| [long-all-clears-are-slow](long-all-clears-are-slow.md) | An all-clear waited for hours of readings | In a total of over an hour, an early skip between two zeros holds no alarm. |
| [long-flood-stops-the-base](long-flood-stops-the-base.md) | A flood cost more the longer it lasted, and its revisions stopped the base | Two tables, and a row written for each matching place in each window. |
| [lost-partner-clears-an-alarm](lost-partner-clears-an-alarm.md) | A self-join's alarm cleared when the place's only partner was retired | None. |
| [mail-leaves-a-flood-unnamed](mail-leaves-a-flood-unnamed.md) | A mail that gathered three floods of one place left one unnamed | None. |
| [mail-leaves-out-extreme-floods](mail-leaves-out-extreme-floods.md) | A mail named 19 advisories, and left out two extreme floods | None. |
| [mended-sensor-stays-dead](mended-sensor-stays-dead.md) | The alarm of a mended sensor never cleared while its node sent only statuses | None. |
| [missing-threshold-clears-a-flood](missing-threshold-clears-a-flood.md) | A gauge that dropped out of the table of thresholds got the all-clear | A small query after a change, while an alarm is open. |
| [moved-gauge-takes-its-alarm-along](moved-gauge-takes-its-alarm-along.md) | A gauge that was moved took its alarm along | None. |
| [moved-gauges-flood-is-told-at-its-new-station](moved-gauges-flood-is-told-at-its-new-station.md) | A moved gauge's late flood was told of its new station | Each worse window of that flood is another alarm. |
| [moved-or-replaced-node-keeps-its-place](moved-or-replaced-node-keeps-its-place.md) | Moving a gauge cleared its flood, and a replaced gauge's alarm stayed open | A corrected position delays an all-clear by two minutes. |
| [narrowed-alertmanager-keeps-firing](narrowed-alertmanager-keeps-firing.md) | An Alertmanager that was narrowed, moved or removed went on firing for a day | A removed address is kept, encrypted, and may be called for up to a day. |
| [needless-doubt-holds-an-alarm](needless-doubt-holds-an-alarm.md) | A stopped probe, an unread column, a swap, an added or slower gauge held alarms open | A few more readings are fetched beside a stopped source. |
| [new-mail-receiver-told-of-shelved-alarm](new-mail-receiver-told-of-shelved-alarm.md) | People were mailed the raising of an alarm that was on the shelf | None. |
| [new-place-forgets-a-late-flood](new-place-forgets-a-late-flood.md) | A change of a rule's place hid the floods that were still to be learnt | A flood that was told under the old place is told under the new one too, if its windows are revised. |
| [new-place-merges-two-late-floods](new-place-merges-two-late-floods.md) | After a change of a rule's place, two late floods were told as one | The matches of a complete window from before the change do not count towards `raise_after`. |
| [new-place-raises-the-wrong-catchment](new-place-raises-the-wrong-catchment.md) | A flood at gauge 1 raised an alarm for catchment 1 | In a join, a place that was only renamed is null for the earlier text. |
| [new-receiver-is-not-told-of-open-alarms](new-receiver-is-not-told-of-open-alarms.md) | A receiver that was made anew was greeted under an old id, or not at all | Ids are 13 characters longer. |
| [new-rule-column-blinds-the-old-text](new-rule-column-blinds-the-old-text.md) | A rule that named a new text's column ignored the earlier text's floods | An alarm whose place is partly null may stay unknown until it is withdrawn. |
| [null-readings-clear-a-flood](null-readings-clear-a-flood.md) | A measure that turned NULL gave the all-clear | About 5 bytes with each batch of a source whose column has failed. `status` and `mesh.dead_sensor` still go by whole readings. |
| [old-reading-passes-for-the-present](old-reading-passes-for-the-present.md) | An old pause in the rain, or a failed sensor, gave an all-clear | A late base clears nothing until it has caught up. |
| [old-text-clears-the-new-texts-alarm](old-text-clears-the-new-texts-alarm.md) | A replaced text cleared its successor's alarm | None. |
| [overshoot-passes-for-calm](overshoot-passes-for-calm.md) | A guard, a band, a rank or two skipped samples gave an all-clear in a flood | A rule for low levels with a floor and no value needs `worst = lowest`. |
| [passing-failure-cuts-a-digest](passing-failure-cuts-a-digest.md) | One passing failure of a chat or SMS service cut its digest short | A digest of 20 alarms is about 15 text messages. A later alarm waits for them all. |
| [place-name-is-decoded-in-mail-subject](place-name-is-decoded-in-mail-subject.md) | Mail programs decoded a place's name in the subject | None. |
| [place-with-no-gauge-left-is-cleared](place-with-no-gauge-left-is-cleared.md) | A district whose last gauge was given to another got the all-clear | One more query over the stations for each such text. |
| [probe-alone-passes-for-a-watched-place](probe-alone-passes-for-a-watched-place.md) | A join's alarm cleared when the place's only gauge was retired | After a restart, the earlier text's sources are traced once more, on the base's loop. |
| [rank-ignores-a-skip](rank-ignores-a-skip.md) | A count that was written with `row_number` cleared on one lost sample | Such an alarm may clear two windows later. |
| [redirection-passes-for-a-receipt](redirection-passes-for-a-receipt.md) | A chat service that redirected swallowed an alarm | A service that redirects by design needs `?redirect=yes` in its address. |
| [refused-rule-starts-its-query](refused-rule-starts-its-query.md) | A request to set a rule could fail after its first commit | If a report comes during the request, its rows are read on the base's loop. |
| [rehearsal-differs-from-the-base](rehearsal-differs-from-the-base.md) | A rehearsal differed from the base, and could hold or fill its machine | One more planning for each change of the fleet in its span. |
| [repeated-acknowledgement-covers-escalation](repeated-acknowledgement-covers-escalation.md) | An act covered an escalation that its maker had never seen | A user who names no event cannot make the very same act again after an escalation. |
| [replaced-dead-gauge-clears-a-flood](replaced-dead-gauge-clears-a-flood.md) | Replacing a dead gauge gave the all-clear in a flood | A new place's first alarm cannot clear until its gauge has served a whole window. |
| [restart-clears-lost-gateway](restart-clears-lost-gateway.md) | A restart cleared the alarm of a gateway that was still lost | An only gateway that hears nobody for a minute is now an alarm too. |
| [restarts-keep-an-alert-firing](restarts-keep-an-alert-firing.md) | Frequent takeovers kept ended alerts firing | A commit every 10 s while an alert is younger than six minutes. |
| [retired-stranger-keeps-alarms-open](retired-stranger-keeps-alarms-open.md) | Retiring one gauge kept other places' alarms open for good | None. A place from the far side of a `LEFT JOIN` is still guessed at, on the safe side. |
| [retired-twin-clears-a-ratio](retired-twin-clears-a-ratio.md) | Retiring a partner that stood on the same spot gave the all-clear | To add a gauge, and later retire the old one on its spot, now counts as a loss. `fleet replace` does not. |
| [retiring-a-gauge-gives-the-all-clear](retiring-a-gauge-gives-the-all-clear.md) | Retiring a flooded gauge gave the all-clear | Where a place's columns are no node's, one lost source keeps all those alarms open until they are withdrawn. |
| [retried-greeting-loses-raising](retried-greeting-loses-raising.md) | A greeting that was tried again lost the alarms that had ended meanwhile | None. |
| [retyped-place-clears-a-live-flood](retyped-place-clears-a-live-flood.md) | A change of a column's type gave the all-clear in a flood | A look-up for each cell of a place that is read from the store. |
| [revision-joins-two-matches](revision-joins-two-matches.md) | A revision raises an alarm for two matches that are far apart | Mended by the redesign. |
| [revived-sensor-clears-a-flood](revived-sensor-clears-a-flood.md) | A sensor that had stopped for some minutes gave the all-clear when it worked again | An alarm stays open until its window has passed the lapse. |
| [rule-overwrites-a-colleagues](rule-overwrites-a-colleagues.md) | Saving a rule or dropping a query silently undid a colleague's change | None. |
| [second-acknowledgement-loses-its-note](second-acknowledgement-loses-its-note.md) | A second acknowledgement was confirmed, and its note was not kept | None. |
| [second-flood-is-untold-if-it-clears-first](second-flood-is-untold-if-it-clears-first.md) | Nobody was called for a second flood if its alarm cleared before the calm was proved | An open alarm also escalates for an old flood that is no worse, and for a match after 120 unknown windows. |
| [second-flood-unpaged](second-flood-unpaged.md) | A second flood behind a lost log called nobody, and windows of a laxer level helped to clear | Lowering a level restarts the count of quiet windows. |
| [sensor-that-dies-unseen-clears-a-flood](sensor-that-dies-unseen-clears-a-flood.md) | A sensor that died while its node was cut off gave the all-clear | A few bytes on the air for each lapse. |
| [short-lapse-clears-a-flood](short-lapse-clears-a-flood.md) | A total that lacked a sample or two gave the all-clear | A day in 500 with ragged sensors. Such an alarm may clear two windows later. |
| [shortened-alarm-loses-a-flood](shortened-alarm-loses-a-flood.md) | Shortening an alarm's window left minutes in no window, and a flood there untold | The flood is told only when the old window ends. One that both texts have can be told twice. |
| [shortened-alarm-tells-a-flood-twice](shortened-alarm-tells-a-flood-twice.md) | After its windows were shortened, an alarm told one flood twice | None. |
| [shower-after-a-late-calm-pages](shower-after-a-late-calm-pages.md) | One match after a calm that was proved late escalated the alarm | None. |
| [since-stays-late](since-stays-late.md) | An alarm kept its late date when revisions showed that the flood had begun sooner | None. |
| [skip-clears-a-run-of-readings](skip-clears-a-run-of-readings.md) | One skipped sample still clears an alarm that wants several readings in a row | Mended by the redesign. |
| [slow-gauges-pass-for-dead](slow-gauges-pass-for-dead.md) | Sound gauges that sample once a minute were all in alarm as dead sensors | A slow sensor that dies in mid-window may be called dead only at the next window's end. No frame changes. |
| [slow-mail-server-gets-one-mail-for-ever](slow-mail-server-gets-one-mail-for-ever.md) | A slow receiver got one message for ever | A mail server that hangs holds its own mail for 2 minutes or more, where it was 15 s. |
| [split-flood-is-raised-twice](split-flood-is-raised-twice.md) | A returning gauge's second flood is raised twice | Mended by the redesign. |
| [stale-removal-withdraws-unseen-flood](stale-removal-withdraws-unseen-flood.md) | The removal of a rule covered what its maker had not seen | `alarm remove` needs `--event` while alarms are open. |
| [status-is-green-while-nobody-is-told](status-is-green-while-nobody-is-told.md) | `meshjoin status` was green while a receiver or the broker failed, and a mistyped `--rule` was accepted | A rule must be set before `receiver set --rule` names it. |
| [stopped-sensor-clears-a-total](stopped-sensor-clears-a-total.md) | A sensor that stopped in a flood gave the all-clear | Such an alarm stays open until the sensor reads again. |
| [subtotal-arrives-without-its-null](subtotal-arrives-without-its-null.md) | A subtotal could arrive without word that its column was NULL | The wire's format. |
| [threshold-has-two-homes](threshold-has-two-homes.md) | A rule's levels and its query's filter contradicted each other, and judged texts that they were not set for | A stored rule whose query hides its levels no longer clears until it is set again. |
| [twin-gateways-go-unnoticed](twin-gateways-go-unnoticed.md) | Nothing warned of two devices that dial as one gateway | None. |
| [undone-replacement-pages-later](undone-replacement-pages-later.md) | A text that was undone within seconds still reported a window and paged, and a replaced text held up tables and marks | None. |
| [unnamed-act-covers-the-unseen](unnamed-act-covers-the-unseen.md) | An act that named no event covered an escalation that its maker had not seen | A bare `alarm ack N` is refused for an alarm that has got worse, even if its maker has seen that. |
| [unread-windows-clear-a-late-flood](unread-windows-clear-a-late-flood.md) | Windows that had not read a place helped to clear its late flood | None. |
| [upgrade-raises-an-actual-advisory-alarm](upgrade-raises-an-actual-advisory-alarm.md) | After an upgrade, an extreme exercise was raised as a real advisory | Such a flood may be told as worse than it was. |
| [waiting-shelve-undoes-a-later-act](waiting-shelve-undoes-a-later-act.md) | A shelving that waited for the gateways overruled a later act | It is refused meanwhile. |
| [wider-text-never-clears](wider-text-never-clears.md) | After a text gained an optional table, places with no source of it never cleared | None. |
| [wipe-forgets-another-texts-matches](wipe-forgets-another-texts-matches.md) | After a wipe, a run of matches did not reach from one text into the next | None. |
| [wipe-joins-two-showers](wipe-joins-two-showers.md) | After a wipe, separate showers raised an alarm | None. |
| [wipe-tells-a-flood-again](wipe-tells-a-flood-again.md) | After a wipe, a flood that had cleared is told again | The gateways keep 2,000 more events. |
| [wiped-node-hides-a-null-measure](wiped-node-hides-a-null-measure.md) | A node that lost its flash stopped saying that its measure was NULL | 5 bytes a batch for a station that lacks a column which is read. |
| [wrong-cc-blocks-alarm-mail](wrong-cc-blocks-alarm-mail.md) | A mistyped cc repeated one mail for ever | Each copy needs a receiver of its own. |
| [widened-receiver-is-not-greeted](widened-receiver-is-not-greeted.md) | A receiver that was widened heard nothing of the floods under way | Some events come again. |
| [second-flood-hides-under-acknowledgement](second-flood-hides-under-acknowledgement.md) | A second flood hid under the first one's acknowledgement | None. |
| [late-worsening-stays-acknowledged](late-worsening-stays-acknowledged.md) | A worsening that was learnt by revisions stayed acknowledged | None. |
| [long-windows-page-is-misplaced](long-windows-page-is-misplaced.md) | Revisions after a shortening told a flood twice, or took two for one | Twice shortened, an alarm can still tell a flood again. |
| [ack-with-event-covers-worse](ack-with-event-covers-worse.md) | An act that named only an event answered more than had been seen | None. |
| [changed-default-regrades-windows](changed-default-regrades-windows.md) | A new fallback severity lowered windows that had named their own | None. |
| [lost-gateway-makes-exercise-actual](lost-gateway-makes-exercise-actual.md) | An exercise passed for real once one of its gateways was lost | None. |
| [alertmanager-set-back-fires-for-a-day](alertmanager-set-back-fires-for-a-day.md) | A receiver that was narrowed and set back left an alert firing for a day | None. |
| [timeline-is-empty-after-revisions](timeline-is-empty-after-revisions.md) | A console that was opened after many revisions hid a late flood | One more parameter. |
| [battery-tile-is-green-in-a-later-season](battery-tile-is-green-in-a-later-season.md) | From the second season on, the tile of the batteries was always green | None. |
| [console-shows-another-stations-rain](console-shows-another-stations-rain.md) | The console showed a moved gauge's rain at its new station | A new spelling cuts the page's past. |
| [unnamed-null-clears-a-flood](unnamed-null-clears-a-flood.md) | A measure that turned NULL cleared a flood, if the text did not spell its name | Such a text has all its measures watched. |
| [replaced-gauge-clears-a-band](replaced-gauge-clears-a-band.md) | Replacing or moving a flooded gauge, or its partner, gave an all-clear | A stranger's change can keep such a place unknown. |
| [ranked-alarms-never-clear](ranked-alarms-never-clear.md) | A harmless table left ranked alarms open for good | After a change, an all-clear can come some windows later. |
| [null-at-the-raising-clears-a-flood](null-at-the-raising-clears-a-flood.md) | A station that was NULL when an alarm was raised was excused for good | None. |
| [third-reading-ignores-a-skip](third-reading-ignores-a-skip.md) | Other ways to a third reading cleared on one lost sample | Such an alarm may clear two windows later. |
| [own-overflow-loses-a-digest](own-overflow-loses-a-digest.md) | A digest was cut short, or never got through, if Apprise had its own way with long messages | None. |
| [restart-puts-off-a-dead-sensor](restart-puts-off-a-dead-sensor.md) | A restart put off the alarm of a slow dead sensor, or cleared it | A revived sensor that is dormant may be cleared one hourly word later. |
| [retired-partner-clears-a-ratio](retired-partner-clears-a-ratio.md) | Retiring or moving the gauge that a place is compared with gave the all-clear | Under such a query, a stranger's loss can keep a place unknown until it matches again. |
| [brief-measure-clears-a-flood](brief-measure-clears-a-flood.md) | A station that measured only a part of a flood was excused | A write for each window, while a station that was NULL in an alarm measures. |
| [sensor-that-skips-more-clears-a-flood](sensor-that-skips-more-clears-a-flood.md) | A sensor that had always skipped, and skipped twice as much in a flood, gave the all-clear | Such an alarm stays unknown while that lasts in the rain. |
