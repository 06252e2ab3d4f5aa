# Journal

One entry for each key decision: the problem and how it showed, what was tried, what failed, and why one
option was chosen. Figures belong to the commits that the entries name; the README has the present ones.
An entry whose design has since been replaced says so at the top, and may use words that went with it.

For the engine as it is, read [path-join.md](path-join.md), [any-window.md](any-window.md), [placement-by-cost.md](placement-by-cost.md) and
[still-late.md](still-late.md), in that order. [The index of the guides](../docs/README.md#words) lists the words.

Some figures are from scenarios that came with the Flood Authority's requirements, and are not in this repository.
`tarrow` is the main one, much like the preset `storm`; `creek` and `valley` are small meshes. The *referee* is
the checker that came with them, written apart from `meshjoin verify`.

| the engine | |
|---|---|
| [first-end-to-end.md](first-end-to-end.md) | the version that later ones are measured against |
| [path-join.md](path-join.md) | one join operator, on the collection path |
| [due-joins.md](due-joins.md) | joins that outlast a round, and series that outlast a lost one |
| [any-window.md](any-window.md) | joining in the mesh in a window of any length, by digests |
| [node-states.md](node-states.md) | one table for the states of a round at a node |
| [tree-search.md](tree-search.md) | choosing the tree |
| [dissemination.md](dissemination.md) | the query plan in every node's flash |
| [redesign.md](redesign.md) | the second engine, and why it was at first held back |
| [self-repair.md](self-repair.md) | routing round failures, and where that was too slow |
| [fixed-round.md](fixed-round.md) | one round length, which trouble never changes |
| [scheduler.md](scheduler.md) | one scheduler for the air near the base |
| [floods.md](floods.md) | flooded requests, and roll calls that carry one |
| [lateness.md](lateness.md) | why windows were late, and what fails without each mechanism |
| [still-late.md](still-late.md) | a second attack on lateness, every attempt, and the figures of the engine as it is |
| [wrapped-times.md](wrapped-times.md) | a wrong answer from a packet that waited too long |
| [repair-cost.md](repair-cost.md) | making repair cheap |
| [bands.md](bands.md) | what keeps readings at home, and what proves a window complete |
| [placement.md](placement.md) | when a path, a region or a centroid beats the base |
| [placement-by-cost.md](placement-by-cost.md) | choosing where each block is joined, for all the queries together |
| [admission.md](admission.md) | refusing what would not fit, and only that |
| [joined-in-mesh.md](joined-in-mesh.md) | counting the pairs that a battery node joined |
| [waves.md](waves.md) | gathering a round into full frames |
| [trains.md](trains.md) | one acknowledgement for a packet |
| [trust.md](trust.md) | and none for a round |
| [rosters.md](rosters.md) | naming sources and routes in next to no bits |
| [retries.md](retries.md) | hop by hop against end to end |
| [coding.md](coding.md) | a minute of readings in three bytes |
| [fitted-code.md](fitted-code.md) | a code that is fitted to each table's readings |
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
| [thinning.md](thinning.md) | joins of three tables, which admission was right to refuse |
| [beside-the-loop.md](beside-the-loop.md) | a slow query must stop neither the radio nor another query |
| [absences.md](absences.md) | why a long crash cannot be told from lost flash |
| [scheduled-mac.md](scheduled-mac.md), [mesh-time.md](mesh-time.md) | the emulated radio, and time among real processes |
| [process-memory.md](process-memory.md), [cluster.md](cluster.md) | 1,000 processes, on one machine and on several |
| [simulation-speed.md](simulation-speed.md) | where the time of a simulation goes |
| [verifier.md](verifier.md), [swarm.md](swarm.md), [double-counts.md](double-counts.md), [one-judge.md](one-judge.md), [soak-and-census.md](soak-and-census.md) | checking the promises |
| [mutations.md](mutations.md) | which faults in the proof, the join, the detector and the catalog the tests would have missed |
| [saved-seeds.md](saved-seeds.md) | keeping failed seeds safe from changes to the generator |
| [first-minutes.md](first-minutes.md) | how soon and how steadily `make run` shows results |
| [import.md](import.md) | field data that does not fit a node |
| [verifying-any-query.md](verifying-any-query.md) | the truth of summaries, and of queries that change while they run |
| [serving.md](serving.md), [console.md](console.md) | the API and the console |
| [flood-desk.md](flood-desk.md) | a console that opens on places, and its libraries for the map and charts |
| [alarms.md](alarms.md) | alarms that never clear on silence, and a storm in five messages |
| [fleet.md](fleet.md) | changing the fleet without changing an earlier answer |
| [users.md](users.md) | named users, and a way in that needs no store |
| [backups.md](backups.md), [resume.md](resume.md) | a base that loses its disk, and a run that is killed |
| [history.md](history.md), [exports.md](exports.md) | what a station's page may claim; exports, and views for SQL tools |
| [past.md](past.md) | questions about the past, beside the live windows |
| [replays.md](replays.md) | turning replays away when the nonce does not come from the clock |
| [gateway.md](gateway.md) | a base on the wall clock, behind a gateway, and under load |
| [store.md](store.md) | a store that grows all season |
| [standby.md](standby.md) | one active base among several, on a store that is backed up and pruned |
| [lost-writes.md](lost-writes.md) | a store that fills up, is wiped or is restored |
