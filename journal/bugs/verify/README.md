# Bugs: the checkers and the tests

| entry | what went wrong | what the fix cost |
|---|---|---|
| [checker-excused-repeats](checker-excused-repeats.md) | The independent check excused windows that a wipe brought twice | A record with a wipe of the base, such as the campaign's third, shows breaches whenever a reader was behind: [that issue is open](../store/wipe-trusts-what-was-sent.md). |
| [copy-races-the-collector](copy-races-the-collector.md) | A test that copied a run's folder failed now and then | None. |
| [demo-test-leant-on-its-routes](demo-test-leant-on-its-routes.md) | The test of the demo's joins depended on which routes were drawn | None. |
| [outside-checker-false-alarm](outside-checker-false-alarm.md) | The outside checker found broken promises in an honest record | None. |
| [outside-checker-takes-an-error-for-a-drop](outside-checker-takes-an-error-for-a-drop.md) | The outside checker took a server's error for "no such query" | None. |
| [outside-doctor-needs-a-quick-client](outside-doctor-needs-a-quick-client.md) | The outside test failed whenever the client that downloads rows was slow | None. |
| [overflow-story-leant-on-luck](overflow-story-leant-on-luck.md) | The story of a sum that overflows its path depended on which wave came first | None. |
| [ray-asks-for-cloud-metadata](ray-asks-for-cloud-metadata.md) | The tests' Ray cluster asked the clouds' metadata addresses | None. |
| [swarm-hides-a-wrong-answer](swarm-hides-a-wrong-answer.md) | The swarm's line for a trial could hide a wrong answer behind lateness | None. |
| [tests-that-race](tests-that-race.md) | Some tests raced with the machine's speed, or with each other | None. |
| [tests-without-limits](tests-without-limits.md) | A test could hang for ever, and an expected failure excused anything | None. |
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
| [verify-excuses-a-sensor-under-a-constant](verify-excuses-a-sensor-under-a-constant.md) | The verifier excused an unlisted stopped sensor under `WHERE 1` | None. |
| [verify-excuses-any-lost-commits](verify-excuses-any-lost-commits.md) | In a real run `meshjoin verify` excused a base that lost its own commits | A store that is deleted by hand under a running base is still made good, but the verdict then names that one violation, since a base could have done the same to itself. |
| [verify-passes-a-failed-program](verify-passes-a-failed-program.md) | `verify` and `report` passed a run in which a program had raised an exception | `verify` and `report` print one more line. |
| [verify-repeats-a-recovery](verify-repeats-a-recovery.md) | `meshjoin verify` said that a battery lasts 80 days, with no query running | In such a run the rate may rest on as little as 90 s. |
| [doctor-finds-nothing-to-spoil](doctor-finds-nothing-to-spoil.md) | Dropping a record's revisions did not always break a promise, so a test failed by chance | None. |
| [report-crashes-on-gateways](report-crashes-on-gateways.md) | `meshjoin report` crashed on a run with several gateways | None. |
| [tests-that-proved-less](tests-that-proved-less.md) | Four checks proved less than they seemed to | CI on few cores takes longer. |
| [verifier-excuses](verifier-excuses.md) | `meshjoin verify` excused a retired node's readings, and half of every log | None known. |
| [verify-blames-removed-windows](verify-blames-removed-windows.md) | `meshjoin verify` said that windows which retention had removed were never reported | The floor is taken on the store's word. |
| [verify-misses-a-dead-sensor](verify-misses-a-dead-sensor.md) | `meshjoin verify` passed reports that hid a dead sensor | One or two such windows still pass, since a window that is repaired from a source's subtotals may not show its silence. |
| [verify-blames-a-filtered-out-sensor](verify-blames-a-filtered-out-sensor.md) | `meshjoin verify` blamed a report for a sensor that its query rules out | A dead sensor can be hidden in a query with any other filter, as it could before. |
| [verify-blames-a-restored-deployment](verify-blames-a-restored-deployment.md) | `meshjoin verify` called the windows late that a restored deployment reported again | The backup's end is taken on the store's word. |
| [verify-repeats-a-change-of-the-fleet](verify-repeats-a-change-of-the-fleet.md) | `meshjoin verify` charged a retirement to every quarter of an hour of the season | None. |
| [verify-blames-an-edit-of-a-paused-query](verify-blames-an-edit-of-a-paused-query.md) | The verifier took two kinds of request for a base's own doing | None. |
| [verify-blames-the-last-season](verify-blames-the-last-season.md) | After a new `commissioned`, `verify` called all earlier windows false | None. |
| [verify-wants-a-sensor-for-where-false](verify-wants-a-sensor-for-where-false.md) | The verifier wanted a stopped sensor listed by a query that reads no station | None. |
| [verify-blames-a-query-taken-out-of-its-file](verify-blames-a-query-taken-out-of-its-file.md) | `meshjoin verify` failed a deployment whose operator had taken a query out of `queries.sql` | One small commit at a start that finds a new name. |
| [verify-wants-windows-before-their-text](verify-wants-windows-before-their-text.md) | `meshjoin verify` asked for windows from before their text was submitted | None. |
| [verify-blames-a-total-of-ties](verify-blames-a-total-of-ties.md) | `meshjoin verify` called a right total of tied choices false | A false window with ties takes longer to fault. |
| [verify-blames-a-forced-pause](verify-blames-a-forced-pause.md) | `meshjoin verify` faulted the pause of a query that could not run on a returning change of the fleet | It takes the base's word for the reason. |
| [verify-blames-old-reports](verify-blames-old-reports.md) | `meshjoin verify` faulted reports from when every date was in 1970 (open in part) | One more key in `run.json`. |
| [verify-blames-a-snapshot](verify-blames-a-snapshot.md) | `meshjoin verify` called late the windows that came again after a snapshot | It takes the base's word for the loss, and says so. |
| [verify-blames-a-used-ranking](verify-blames-a-used-ranking.md) | `meshjoin verify` called a right answer false if it used a ranking with ties, or wrote `value.arg_max(key)` | None. |
| [verify-trusts-a-wiped-base](verify-trusts-a-wiped-base.md) | `meshjoin verify` passes a wiped base that fails its readers | Stand-ins are judged, and demanded. |
| [checker-wants-a-guess-of-no-reading](checker-wants-a-guess-of-no-reading.md) | The combinations' checker wanted a gauge in `no_reading` of which the base could know nothing | None. |
| [verify-blames-a-window-still-to-come](verify-blames-a-window-still-to-come.md) | `meshjoin verify` called a window lost with a wipe, though it was not yet due as a fast run ended | None. |
