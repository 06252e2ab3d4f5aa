# Bugs: lateness and repair

| entry | what went wrong | what the fix cost |
|---|---|---|
| [a-change-holds-the-loop](a-change-holds-the-loop.md) | A mark or a retirement held the loop until the base was deposed | A refusal names the first reader whose work changes |
| [afresh-windows-have-no-deadline](afresh-windows-have-no-deadline.md) | The windows that a wipe left open were reported six minutes late | Where the fetching is slow, they are incomplete at first. |
| [asked-again-while-queued](asked-again-while-queued.md) | Sources whose answers were only queued were asked again, and the copies made the next windows late | When hundreds are asked, one that is really lost is repeated later than before. |
| [backlog-starves](backlog-starves.md) | After a wipe, the backlog waited out a roll call of three minutes in idle air | The later hellos share the air with old readings. |
| [base-cut-off-from-the-start](base-cut-off-from-the-start.md) | A base that has never heard anyone ends no question, and calls its sources late | None. |
| [chance-failure-called-unreachable](chance-failure-called-unreachable.md) | One link that failed by chance had a whole district called unreachable | A source that was away for under about three seconds, and then misses its deadline, is called `late`. |
| [cloudburst-jams-a-narrow-mesh](cloudburst-jams-a-narrow-mesh.md) | After a long partition in a cloudburst, a narrow mesh stayed late | Windows name returned sources more often at first. Where many answers are really lost, the next call comes later. |
| [dark-mesh-fills-memory](dark-mesh-fills-memory.md) | A dark mesh filled the base's memory | A window at rest may be judged once more. |
| [dead-sensor-starves-questions](dead-sensor-starves-questions.md) | One sensor that was dead from the start kept every question waiting for ever | In air that is always full, a question takes one turn of the backlog in a minute. |
| [dead-source-lengthens-floods](dead-source-lengthens-floods.md) | One dead source made a whole district send the same readings again and again | If such a source lives after all, it needs a routed request or a later flood for its older readings. |
| [deaf-neighbour-takes-the-ration](deaf-neighbour-takes-the-ration.md) | A deaf neighbour kept a rebooted gauge from the time | 48 bytes of RAM. |
| [dense-mesh-never-settles](dense-mesh-never-settles.md) | Where a hundred nodes all heard each other, the roll was called every 4.6 s for ever | If two calls in a row are lost in busy air, the third comes 4.6 s later than it did. |
| [empty-start-waits-for-next-season](empty-start-waits-for-next-season.md) | With the next season's date entered, `--start-empty` reported nothing until then | Until the date, batteries count as new at `start`. If the mesh has never run, its windows name every source. |
| [first-answer-after-a-restart-is-late](first-answer-after-a-restart-is-late.md) | A query's first report after a restart of the base came just past its deadline | In a live run, such a window waits for its sources for 49 s, where it was 58 s. |
| [gone-source-of-dropped-query](gone-source-of-dropped-query.md) | A gauge whose query was dropped while it slept came back unnoticed | None beyond that. |
| [hellos-are-given-full-frames](hellos-are-given-full-frames.md) | On a slow radio with long frames, a mesh of 60 had no tree when its first windows fell due | None. |
| [hellos-crowd-out-windows](hellos-crowd-out-windows.md) | After a wipe, the hellos took the air that windows needed | The roll call can last minutes longer. |
| [hourly-source-written-off](hourly-source-written-off.md) | A gauge that speaks once an hour was written off, and never asked again | A source that is dead for good, and still named, costs one probe in 200 s from the next change of the plan on, as a dormant one always did. |
| [last-chance-waits-its-turn](last-chance-waits-its-turn.md) | A window had no last chance while an earlier one waited for two dead sources | The first window shares its last seconds with the next. |
| [late-wave-is-lost](late-wave-is-lost.md) | A load that the air could carry made window after window late, with no fault | Late waves are acknowledged. |
| [long-absence-is-revised-slowly](long-absence-is-revised-slowly.md) | On a large mesh, a long absence is not revised within ten minutes | Not mended. |
| [long-absence-caught-up-slowly](long-absence-caught-up-slowly.md) | A source that came back after 14 hours was still named ten minutes later | Eight bytes of the base's memory for each node and each five minutes of open windows. |
| [long-fetch-starves-a-question](long-fetch-starves-a-question.md) | A long fetch made a question name a healthy source | A revision can wait for one more answer. |
| [long-roll-call-starves-requests](long-roll-call-starves-requests.md) | A roll call that lasted for minutes kept all requests to a trickle | A survey that runs while windows fall due takes longer. |
| [long-window-join-is-late](long-window-join-is-late.md) | Probes that slept through a long window could not be fetched by its deadline, which is only partly mended | The followers of such a join speak in every round, which admission prices. |
| [long-window-never-finished](long-window-never-finished.md) | The base asked for the same span for ever, and always got the same newest readings | In such a span, readings that could not have matched are fetched too. |
| [lost-parent-order](lost-parent-order.md) | Lost parent orders left the base with a wrong picture of the tree, and closed loops | Protocol: a new fact, a shorter code for a parent, and a reply for each dispatch of parents. |
| [lost-total-is-fetched-raw](lost-total-is-fetched-raw.md) | When the totals of a long window were lost, every reading of it was fetched | Protocol: a request can ask for subtotals. |
| [many-reboots-never-answered](many-reboots-never-answered.md) | An answer with a fact for each of many reboots outgrew a packet, and was dropped at every try | A span with many holes takes more requests. |
| [mast-jams-the-mesh](mast-jams-the-mesh.md) | A base on a mast that missed the survey jammed its mesh for good | A few broadcasts from each node that hears it. |
| [new-query-moves-long-totals](new-query-moves-long-totals.md) | A new query made an hourly total late, with no fault | Beside such a listing, each source sends its totals once more. |
| [new-query-moves-a-short-join](new-query-moves-a-short-join.md) | A new query makes a short hopping join late, with no fault | One more version of the plan. |
| [next-season-stops-the-planner](next-season-stops-the-planner.md) | A season's date that was entered ahead of time stopped planning and repair until then | One restart of the base on that date. |
| [noisy-backlog-never-answered](noisy-backlog-never-answered.md) | A piece of an answer was cut by its number of values, so noisy readings fitted no small queue or packet | Such a backlog takes more requests, and each piece pays for a span and a first value. |
| [old-plan-is-asked-for-ever](old-plan-is-asked-for-ever.md) | A source with an old plan was asked for the same digests twice a second | Its digests can come 3 s later. |
| [orders-waste-harsh-air](orders-waste-harsh-air.md) | In air with spells, evening out wear cost more than it saved | In harsh air, wear is evened out later. |
| [outage-inflates-the-usual-delay](outage-inflates-the-usual-delay.md) | After an outage, sources were left unasked as slow until 18 s before the deadline | None that was seen. |
| [overruns-pile-up](overruns-pile-up.md) | A query that overran in every window would have exhausted the base | A few windows at the end of a long run of overruns get their answer only in a revision. |
| [poll-and-enrol-for-ever](poll-and-enrol-for-ever.md) | A parent and its child polled and answered each other for as long as a round lasts | None. |
| [province-overloads-the-base](province-overloads-the-base.md) | Under wide damage, 10,000 nodes are more than the base's loop can serve | Not mended. |
| [question-never-gets-old-readings](question-never-gets-old-readings.md) | A question about the past kept getting the same newest readings, and called the source late | In such a span, readings that could not have matched are fetched too. |
| [reachable-called-unreachable](reachable-called-unreachable.md) | Sources whose answers stood in a queue were called unreachable | One ping for each node on the edge of a silent area. |
| [reachable-sources-named-late](reachable-sources-named-late.md) | Over many hops, losses in spells made one window in ten late | Where links have spells, the reports of the first minute after a real failure come at their deadline, and hold up later ones until then. |
| [requests-hold-up-the-wave-they-ask-for](requests-hold-up-the-wave-they-ask-for.md) | The base asked 330 sources in the very step in which it flooded for their batches | If the batches are really lost, most of their sources are asked about 7 s later. |
| [requests-wander-in-harsh-air](requests-wander-in-harsh-air.md) | In harsh air, requests went the long way round | In harsh air a dispatch branches more, and so takes more frames. |
| [restarted-base-asks-for-its-wave](restarted-base-asks-for-its-wave.md) | A base that came back just before a round ended asked every source for the wave that was setting out | If the first wave after a silence is really lost, a crowd is asked after 20 s, and not at once. |
| [returns-after-the-horizon](returns-after-the-horizon.md) | A gauge that came back after days without power was never joined | While a source stays away beyond the horizon, the store prunes no evidence: with 900 nodes and 40 queries, 3 MB a day on `tarrow` and 7 on `front`. |
| [roll-call-condemns-the-living](roll-call-condemns-the-living.md) | A roll call ended while its answers were queued, and suspected hundreds of living nodes | Protocol: a new fact, and one more bit in a roll call. |
| [scheduled-query-holds-the-loop](scheduled-query-holds-the-loop.md) | A very large join in a scenario's own queries held the base's loop while it is admitted | Such a query may be admitted up to 60 s of mesh time after it is given, which is half of its time for installing. |
| [second-trip-for-the-latest-round](second-trip-for-the-latest-round.md) | A source without the plan was always asked for one round too little | One more round's readings in such an answer, which a later batch may repeat. |
| [short-deadline-never-revised](short-deadline-never-revised.md) | Under a deadline of a few seconds, incomplete windows were never revised | None. |
| [source-behind-relay-forgotten](source-behind-relay-forgotten.md) | A dormant source behind a relay that had come back was not fetched for 994 s | One probe in 200 s for each such node, for as long as a window waits. |
| [stranded-batches](stranded-batches.md) | A batch that found no way was dropped, and its hundreds of sources had to be asked one by one | Up to a quarter of a node's queue. |
| [summaries-pile-up-on-the-hour](summaries-pile-up-on-the-hour.md) | Half-hourly summaries fall due together and make other windows late | On 900 nodes a second summary for each probe is about at the limit of the air, however long its window. |
| [summaries-wait-after-a-failure](summaries-wait-after-a-failure.md) | In a round of summaries, the base waited for a wave that a failed relay had lost | After any failure in such a round, sources whose summaries are still on their way may be asked as well. |
| [three-mends-for-the-last-seconds](three-mends-for-the-last-seconds.md) | Three mends for a window's last seconds cure single incidents, and make a lasting overload worse | None. |
| [three-traced-causes](three-traced-causes.md) | A slow addition to the plan, a relay's full RAM and a wrong name made hard trials late | One more advertisement of a long addition. |
| [trial-120](trial-120.md) | Trial 120: the base took its air for jammed, and began to ask 357 sources too late |  |
| [trial-12055](trial-12055.md) | Trial 12055: a wave is lost just after the base starts, and the base takes its own absence for a jam | None. |
| [trial-209](trial-209.md) | Trial 209: a district that was cut off was asked again and again, and 19 living sources not at all | Dormant sources whose answers to the call are only queued are asked last. |
| [trial-246379](trial-246379.md) | Trial 246379: a relay died with a district's round, and the base waited behind it for 10 s |  |
| [trial-31333](trial-31333.md) | Trial 31333: one answer met spells on a long chain, and was a second late | None. |
| [trial-412](trial-412.md) | Trial 412: a flood that asked nothing kept back the one that would have asked | No flood is added, but this one is longer, and its answers have no flow control. |
| [trial-6071](trial-6071.md) | The base took idle air for jammed, asked nobody for 40 s, and named reachable sources | In a real jam with pauses between its batches, the base now asks in those pauses. |
| [trial-641](trial-641.md) | Trial 641: a roll call gave no verdict on a district that was really cut off |  |
| [trial-9500046](trial-9500046.md) | Trial 9500046: fetching what was late made the next windows late | Still open. |
| [trial-952036-odd](trial-952036-odd.md) | Odd trial 952036: a district came back by a link that it did not know, and did not speak up | None. |
| [trial-9600084](trial-9600084.md) | A trial of 13 nodes is late in 24 of its 27 window ends | A roll call waited for a gap between deadlines that never came. |
| [two-blocks-ask-a-hole-for-ever](two-blocks-ask-a-hole-for-ever.md) | A question with two blocks asked a source with a hole until its patience ran out, and called it `late` | It sends all its readings of the span. |
| [wave-too-long-to-send](wave-too-long-to-send.md) | A relay joined batches until its wave was too long to send | A relay packs a large batch once for each child. |
| [wide-table-never-answered](wide-table-never-answered.md) | A table of more than 32 columns was admitted, though its bands and series could not be decoded | A sensor can measure 32 columns at most. |
| [widest-bounds-are-asked-for-ever](widest-bounds-are-asked-for-ever.md) | A gauge with an empty threshold was asked the same for ever, and its other windows were never completed | None. |
| [wiped-node-returns-unnoticed](wiped-node-returns-unnoticed.md) | A node that lost its flash in a long absence was named after its return | A rebooted node with no route sends up to one more frame in each round. |
| [unadded-relay-is-no-route](unadded-relay-is-no-route.md) | A source behind a relay that was never added did not catch up | It is called, six minutes of its past at a time. |
| [wiped-base-loses-the-plan](wiped-base-loses-the-plan.md) | A wiped base gave up fetching the plan, and could read no wave for ten minutes | Its roll call waits for the plan, for up to 40 s. |
| [written-off-follower](written-off-follower.md) | A probe that returned in silence was named in first reports for up to 200 s | Such a source, if it is dead for good, costs one probe (about 17 mJ at three hops) in every round whose window needs it, and that window's report waits for the probe. |
| [written-off-returns-late](written-off-returns-late.md) | A source that had been away for over 22 minutes was named by the first report after its return | While a source is GONE, reports that name it come 10 s after their window, not 1 s. |
| [no-engine-holds-a-query-for-ever](no-engine-holds-a-query-for-ever.md) | While no SQL engine could start, a query had no reports at all | A shortage of a few seconds gives a failed report and a revision, where it gave one later report. |
| [large-base-stalls](large-base-stalls.md) | One turn of the loop judged every window that waited | A base that is behind stops waiting for sources up to 15 s sooner. |
| [long-total-holds-up-a-takeover](long-total-holds-up-a-takeover.md) | After a start, a total of days held up every query while its panes were read | The compressed records are in memory meanwhile. |
| [many-queries-start-slowly](many-queries-start-slowly.md) | A base with 400 queries took 31 s to start | A file of plans beside the store. |
| [many-reboots-are-fetched-raw](many-reboots-are-fetched-raw.md) | After eight reboots in one long window, its earlier part was fetched as readings | Protocol: a request can name a fragment. |
| [scale-violations](scale-violations.md) | With gateways on both sides of a partition, living sources along it were named | Calls for a silent node are dearer, and its first report can come some 13 s later. |
| [probed-from-one-side](probed-from-one-side.md) | Nodes that came back beyond a partition were probed only from the wrong side | A dead source between gateways costs a probe from each, in every round that needs it. |
| [split-zone-crashes-the-planner](split-zone-crashes-the-planner.md) | The planner crashed if no link joined two partners of one zone | None. |
| [stall-marks-queries-slow](stall-marks-queries-slow.md) | A stall of the base set healthy queries aside as slow | None. |
| [short-stalls-put-off-every-deadline](short-stalls-put-off-every-deadline.md) | Short stalls put every deadline off for ever | After a long stall, a window has only the time that it had left, so it may name a source that another minute would have brought. |
| [base-without-gateways-stays-active](base-without-gateways-stays-active.md) | No standby took over from a base that had lost only its gateways | One more read of etcd a second. |
| [etcd-stalls](etcd-stalls.md) | The client made a slow etcd slower | For some calls after a slow answer, a member that freezes is left later. |
| [gateway-forgets-its-stamp](gateway-forgets-its-stamp.md) | Nodes waited for ever for a stamp that their gateway had forgotten | None was measured. |
| [lopsided-fetch-drains-a-relay](lopsided-fetch-drains-a-relay.md) | A fetch of the plan did not end, and drained the relay that served it | Such a node sends a solicit with every fourth request, which its neighbours answer. |
| [small-return-can-jam](small-return-can-jam.md) | A few gauges that return in a cloudburst jam a narrow mesh | Still open. |
| [slow-takeover](slow-takeover.md) | A base whose loop spun stayed active for two minutes | The first honest turn of over 24 s causes a failover, and is done again. |
| [successor-waits-for-a-dead-gateway](successor-waits-for-a-dead-gateway.md) | A base that took over waited ten seconds for a gateway that was down | A gateway that takes over 2 s to speak to a successor costs the mesh two changes of its roots. |
| [wiped-base-gives-up-the-plan](wiped-base-gives-up-the-plan.md) | A wiped base gave up the plan that its gateway was still fetching | 17 bytes on the wire for each chunk that a gateway fetches, and nothing on the air. |
| [widened-request-repeats-itself](widened-request-repeats-itself.md) | After many reboots, a source was asked for the same readings until the deadline | None. |
| [waves-lost-on-crowded-links](waves-lost-on-crowded-links.md) | Waves were held up, and then silently lost, on the links around a busy base | `gusty` lasts 312 days in place of 341, at one seed. |
| [withheld-batch-stays-parked](withheld-batch-stays-parked.md) | A district's wave stayed behind a dead relay, though a flood had found another way | Not measured by itself. |
| [dropped-query-is-fetched-raw](dropped-query-is-fetched-raw.md) | The open windows of a text that had ended were fetched as readings | Protocol: a request can name a fragment. |
| [lowered-threshold-is-fetched-late](lowered-threshold-is-fetched-late.md) | After a threshold was lowered, hours of readings were fetched for a few flags | The same. |
| [long-outage-blinds-the-base](long-outage-blinds-the-base.md) | After a night's outage the base was blind for ten minutes more, and `status` was well | An outage's older windows each need a revision. |
| [restart-replans-for-every-open-window](restart-replans-for-every-open-window.md) | A restart planned an ended text again for each of its open windows | The memory of a thousand plans. |
| [second-restart-forgets-old-windows](second-restart-forgets-old-windows.md) | A second restart after days of outage forgot the old incomplete windows | Two more small commits in a start. |
| [base-hangs-on-sigterm](base-hangs-on-sigterm.md) | A base could hang for good as it stopped | None. |
| [restart-without-gateway](restart-without-gateway.md) | A base that boots with neither a gateway nor NTP reports late, which cannot be mended |  |
| [fleet-change-just-before-a-deadline](fleet-change-just-before-a-deadline.md) | A change of the fleet just before a deadline made that report late | None. |
| [changes-in-a-row-stall-the-base](changes-in-a-row-stall-the-base.md) | Changes of the fleet in a row held the base's loop for longer and longer | None. |
| [unlisted-node-is-never-given-up](unlisted-node-is-never-given-up.md) | A dead node that no hello lists is never given up | Its links passed for poor, and were only unmeasured. |
| [query-waits-for-hellos](query-waits-for-hellos.md) | A new query waits for a wiped base's hellos | The planner did not run during any roll call. |
| [takeover-makes-derived-reports-late](takeover-makes-derived-reports-late.md) | A takeover near a deadline makes derived reports late | Still listed. The reserve allows for no level of them. |
| [standby-offers-a-lost-gateway](standby-offers-a-lost-gateway.md) | A gateway's failure caused a needless failover | A late loop's count was announced. |
