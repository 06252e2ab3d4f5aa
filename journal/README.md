# Journal

One entry for each key decision: the problem and how it showed, what was tried, what failed, and why one
option was chosen. Figures belong to the commits that the entries name; the README and docs/ have the present ones.
This page lists the decisions that stand. One that has been partly replaced says so at its top.

| elsewhere | |
|---|---|
| [superseded](superseded/README.md) | decisions that have been replaced |
| [checks](checks/README.md) | independent checks, and what each found |
| bugs: [admission](bugs/admission/README.md), [alarms](bugs/alarms/README.md), [answers](bugs/answers/README.md), [api](bugs/api/README.md), [console](bugs/console/README.md), [emulator](bugs/emulator/README.md), [import](bugs/import/README.md), [lateness](bugs/lateness/README.md), [store](bugs/store/README.md), [verify](bugs/verify/README.md) | how each showed, its cause, the fix and its test |

Some figures are from scenarios that came with the Flood Authority's requirements, and are not in this repository.
`tarrow` is the main one, much like the preset `storm`; `creek` and `valley` are small meshes. The *referee* is
the checker that came with them, written apart from `meshjoin verify`.

| the engine | |
|---|---|
| [path-join](decisions/path-join.md) | one join operator, on the collection path |
| [due-joins](decisions/due-joins.md) | joins that outlast a round, and series that outlast a lost one |
| [clocks](decisions/clocks.md) | clocks that drift, and learning the time over the air |
| [false-times-and-the-log](decisions/false-times-and-the-log.md) | why no false time erases a record, and which records a log then vouches for |
| [invitations](decisions/invitations.md) | how a receiver on the sampled radio picks one of several hidden senders |
| [sampled-radio](decisions/sampled-radio.md) | a radio that collides and pays to listen |
| [node-states](decisions/node-states.md) | one table for the states of a round at a node |
| [tree-search](decisions/tree-search.md) | choosing the tree |
| [turns](decisions/turns.md) | few heavy branches, whose relays take turns |
| [dissemination](decisions/dissemination.md) | the query plan in every node's flash |
| [self-repair](decisions/self-repair.md) | routing round failures, and where that was too slow |
| [fixed-round](decisions/fixed-round.md) | one round length, which trouble never changes |
| [scheduler](decisions/scheduler.md) | one scheduler for the air near the base |
| [floods](decisions/floods.md) | flooded requests, and roll calls that carry one |
| [self-mending-mesh](decisions/self-mending-mesh.md) | how the mesh works round damage, and the assumptions that made it late |
| [recalls](decisions/recalls.md) | where the sources of a long wait are; fetching a lost wave from its relay, which was not kept |
| [slack](decisions/slack.md) | waves that were lost though a node held them, and what was asked for in vain |
| [bursts](decisions/bursts.md) | how patience follows the measured bursts of loss, and why waves stay acknowledged |
| [fetch-budget](decisions/fetch-budget.md) | what a fetch of the plan may cost, and how a small change spreads |
| [proxy](decisions/proxy.md) | how a node that hardly hears its own zone gets its plan |
| [lateness](decisions/lateness.md) | why windows were late, and what fails without each mechanism |
| [congestion](decisions/congestion.md) | why rolling joins collapse under damage, and the brakes that stop it |
| [storm-mode](decisions/storm-mode.md) | rounds by sweeps and a timetable after wide damage: built, measured, and not kept |
| [census](decisions/census.md) | finding out at once who is left after damage, weighing answers in bytes, and what still makes windows late |
| [lost-store-lateness](decisions/lost-store-lateness.md) | fetching the plan sooner after a lost store, why a guessed tree was not kept, and the census by itself |
| [repair-by-district](decisions/repair-by-district.md) | repair as named steps, with routes sought near the zone |
| [bands](decisions/bands.md) | what keeps readings at home, and what proves a window complete |
| [gaps](decisions/gaps.md) | what a summary leaves out |
| [admission](decisions/admission.md), [energy-prices](decisions/energy-prices.md), [bursts-in-the-survey](decisions/bursts-in-the-survey.md) | refusing what would not fit, and only that |
| [joined-in-mesh](decisions/joined-in-mesh.md) | counting the pairs that a battery node joined |
| [retries](decisions/retries.md) | hop by hop against end to end |
| [digests](decisions/digests.md) | joins in long and hopping windows, in the mesh, and their placement by cost |
| [loans](decisions/loans.md) | lending the smaller operand into its partners' branch: built, and removed |
| [what-history-hides](decisions/what-history-hides.md) | placement for storms and jitter that no snapshot shows |
| [slices](decisions/slices.md) | what the base keeps of a source that is cut off, in such a join |
| [range-coder](decisions/range-coder.md), [wide-readings](decisions/wide-readings.md) | the code for readings, its RAM, and the frames of older runs; columns of 32 bits |
| [untimed](decisions/untimed.md), [hottest-relay](decisions/hottest-relay.md) | times that no row needs; what the main job still spends, beside its floor |
| [panes-for-times](decisions/panes-for-times.md) | times that no query reads, and totals that need no bag |
| [coding](decisions/coding.md), [trust](decisions/trust.md) | a minute of readings in three bytes, and none for a round |
| [routes](decisions/routes.md) | spreading the load over the base's neighbours |
| [keys](decisions/keys.md), [memory-claims](decisions/memory-claims.md) | shutting a stolen node out by one signed bulletin; what 32 KB means |

| queries and data | |
|---|---|
| [strict-sql](decisions/strict-sql.md), [query-evaluation](decisions/query-evaluation.md) | the SQL front end, and its three evaluators |
| [gaps](decisions/gaps.md) | what a summary leaves out of a source that rebooted or is cut off |
| [fidelity](decisions/fidelity.md) | checking that sqlglot has read a query as DuckDB does |
| [pushdown](decisions/pushdown.md) | any SELECT: proving which readings can stay at home |
| [ties](decisions/ties.md) | breaking ties, in place of proving that there are none |
| [sandbox](decisions/sandbox.md), [answers](decisions/answers.md) | DuckDB at the base: its limits, its speed, and which rows are in doubt |
| [beside-the-loop](decisions/beside-the-loop.md) | a slow query must stop neither the radio nor another query |
| [changed-table](decisions/changed-table.md) | from which window a changed table applies |
| [past](decisions/past.md) | questions about the past, beside the live windows |
| [import](decisions/import.md), [field-files](decisions/field-files.md), [import-descriptions](decisions/import-descriptions.md), [calendar](decisions/calendar.md) | field data that does not fit a node; files as they were saved; stating how a file is read; giving `ts` a date |
| [marks](decisions/marks.md) | bad readings and calibrations, though the mesh sees raw values |
| [display-key](decisions/display-key.md) | how a page at the printed address outlasts a restart |
| [archive](decisions/archive.md) | bringing whole tables home, into files that are their own record |
| [derived-queries](decisions/derived-queries.md) | queries over other queries' reports |
| [water-days](decisions/water-days.md), [week-totals](decisions/week-totals.md), [exports](decisions/exports.md) | windows on a local clock; totals that outlast the logs; files of any span |

| the service and its store | |
|---|---|
| [seams](decisions/seams.md) | splitting the base's program |
| [zones](decisions/zones.md) | a plan, floods and repair for each part of a large mesh |
| [gateway](decisions/gateway.md), [several gateways](decisions/several-gateways.md), [service](decisions/service.md), [fleet](decisions/fleet.md) | a base that runs for ever, behind a gateway |
| [dead-nodes](decisions/dead-nodes.md) | a dead node's windows wait in the store, and not in memory |
| [api-processes](decisions/api-processes.md), [retention](decisions/retention.md), [reload](decisions/reload.md) | no client delays a report; the store lets the past go; a base reads its past while it runs |
| [standby](decisions/standby.md) | the commit log in etcd, and a warm takeover |
| [member-recovery](decisions/member-recovery.md) | a member of etcd votes only once it has heard both other machines |
| [named-fragments](decisions/named-fragments.md) | how a request gets the subtotals or digests of any fragment |
| [bridges](decisions/bridges.md) | how a dead source's totals outlast a load that makes the mesh send readings |
| [cells](decisions/cells.md) | why zones have no worker processes yet, and what stands in the way |
| [zones-by-news](decisions/zones-by-news.md) | searches that carry on, a series of stamps for each zone, and what a damaged round of 10,000 nodes costs |
| [window-states](decisions/window-states.md) | a window's states, what is kept between its judgings, and where a round's time goes at 10,000 nodes |
| [restart-under-damage](decisions/restart-under-damage.md) | what a start costs at 10,000 nodes, and the windows that it need not judge |
| [inheritance](decisions/inheritance.md) | which evidence passes to a query's next text, table or fleet |
| [epochs](decisions/epochs.md) | a loss of reports is announced, and not hidden. It replaces [stand-ins](decisions/stand-ins.md) |
| [lost-store](decisions/lost-store.md) | what a base can find out when its store is lost whole |
| [journal-at-the-gateways](decisions/journal-at-the-gateways.md) | how what operators change outlives the base's disk |
| [changes-by-name](decisions/changes-by-name.md) | how two histories of the catalog meet, and who may vouch for a user |
| [windows-across-releases](decisions/windows-across-releases.md) | a window keeps the meaning that it has published |
| [measured-all-clear](decisions/measured-all-clear.md) | floods are a pure function of verdicts, and an all-clear is examined from the readings |
| [headroom](decisions/headroom.md) | a place is not quiet if lower readings would match, however its query is spelt |
| [rehearsal](decisions/rehearsal.md) | many windows are answered in one plan, so that a rule is tried on a season in seconds |
| [stated-covers](decisions/stated-covers.md) | a rule states which readings its ratings and forecasts cover, and only a plain join is spared that |
| [alarm-spells](decisions/alarm-spells.md) | every match that counts belongs to an alarm that is as severe |
| [lapses](decisions/lapses.md) | how the base knows that a sensor stopped within a window |
| [serving](decisions/serving.md), [console](decisions/console.md), [status-changes](decisions/status-changes.md) | the API and the console |
| [alarms](decisions/alarms.md), [beginning-at-once](decisions/beginning-at-once.md) | what raises and clears an alarm, and how people are told; no waiting for a long window |
| [replays](decisions/replays.md) | turning replays away when the nonce does not come from the clock |
| [store](decisions/store.md), [commit-log](decisions/commit-log.md) | a store that grows all season; its second copy, and how either rebuilds the other |
| [backup](decisions/backup.md), [migrations](decisions/migrations.md) | one checked file of a running base; versions for all that is stored |
| [a-season](decisions/a-season.md) | admitting many texts together; beliefs, checkpoints, backups and a standby's copy as changes |
| [lost-writes](decisions/lost-writes.md), [backups](decisions/backups.md) | a store that fills up, is wiped or is restored; how the emulator does that to it |

| the emulator and the checks | |
|---|---|
| [scheduled-mac](decisions/scheduled-mac.md), [mesh-time](decisions/mesh-time.md) | the emulated radio, and time among real processes |
| [process-memory](decisions/process-memory.md), [cluster](decisions/cluster.md) | 1,000 processes, on one machine and on several |
| [resume](decisions/resume.md) | a run that is killed |
| [pooled-emulator](decisions/pooled-emulator.md) | many nodes to a process on the wall clock, and a mesh that is formed once |
| [where-the-time-goes](decisions/where-the-time-goes.md) | a round of 900 nodes on the wall clock, beside its limit |
| [growth](decisions/growth.md), [sliced-simulation](decisions/sliced-simulation.md), [ten-thousand-processes](decisions/ten-thousand-processes.md), [bounded-turns](decisions/bounded-turns.md) | the base, the simulator and the emulator at 10,000 nodes |
| [long-outage](decisions/long-outage.md) | how a base comes to the present after hours away |
| [simulation-speed](decisions/simulation-speed.md), [first-minutes](decisions/first-minutes.md), [test-suite](decisions/test-suite.md) | where the time goes in a simulation, in `make run` and in the tests |
| [verifier](decisions/verifier.md), [swarm](decisions/swarm.md), [combinations](decisions/combinations.md), [double-counts](decisions/double-counts.md), [one-judge](decisions/one-judge.md), [soak-and-census](decisions/soak-and-census.md) | checking the promises |
| [verifying-any-query](decisions/verifying-any-query.md) | the truth of summaries, and of queries that change while they run |
| [odd-trials](decisions/odd-trials.md), [saved-seeds](decisions/saved-seeds.md) | unusual trials; keeping failed seeds safe from changes to the generator |
| [measuring-the-wait](decisions/measuring-the-wait.md) | judging repair by how long windows wait |
| [the-fields-words](decisions/the-fields-words.md) | what was renamed and what was not, and how |
| [corrected-columns](decisions/corrected-columns.md) | How exact corrected values meet the mesh's raw sums |
| [archive-in-the-store](decisions/archive-in-the-store.md) | The store holds the archive, and each base makes its files from that |
| [saved-by-default](decisions/saved-by-default.md) | How everything that a base keeps is declared, and how alarms, questions and settings reach the journal |
| [flood-summaries](decisions/flood-summaries.md) | What is stored of a flood, so that a window costs what it changes |
| [one-path-for-a-change](decisions/one-path-for-a-change.md) | How a table, a mark or a retirement is planned and priced once, and what is left to do |
| [all-clear-by-trial](decisions/all-clear-by-trial.md) | An all-clear tries the present readings again, and a judge that knows each rule's meaning checks it |
| [undated-lives](decisions/undated-lives.md) | How a life that never learnt the time is dated, so that a rollback causes no duplicate and no false `complete` |
