# Bugs: admission and energy

| entry | what went wrong | what the fix cost |
|---|---|---|
| [awake-followers-are-not-priced](awake-followers-are-not-priced.md) | Probes that one query kept awake sent their readings for another, and admission took them to sleep | None for the scenarios and presets that were priced again. |
| [burst-energy-is-not-priced](burst-energy-is-not-priced.md) | Gauges that burst whenever it rained emptied a relay within the season | A query with no filter pays for a cluster that bursts all season. |
| [burst-suspends-admitted-query](burst-suspends-admitted-query.md) | A join was admitted whose rows overflowed in the very burst that the scenario declared | Such a join needs a shorter window. |
| [burst-times-are-not-priced](burst-times-are-not-priced.md) | A long burst off the sampling grid was admitted, and was late in nearly every window | Less is left for other queries where a table can burst, with no override. |
| [clock-takes-ram](clock-takes-ram.md) | The clock took RAM that admission had given away | With drift, a node needs 780 bytes more. |
| [dead-relay-drains-its-neighbours](dead-relay-drains-its-neighbours.md) | Two mends for lateness had the neighbours of a dead relay try it until they missed the season | When such a relay returns, the district behind it takes one more round trip, as it did before those mends. |
| [fault-suspends-query](fault-suspends-query.md) | A sleeping probe made a sound summary fail, and that ended the query | None. |
| [first-spell-is-believed](first-spell-is-believed.md) | On a long line, reports went out with most of their time left, and batches waited at its far end | The first report after a real failure comes about 35 s after its window, not 10 s. |
| [given-query-is-refused-in-silence](given-query-is-refused-in-silence.md) | `serve` said nothing when it refused a query of `queries.sql` | None. |
| [jitter-fills-the-log](jitter-fills-the-log.md) | A window was admitted that the log could not hold once samples came a little late | The longest window over a table with no burst is halved: 57 hours with the default flash and a sample every 10 s. |
| [join-priced-at-nothing](join-priced-at-nothing.md) | A join over renamed readings, or over a `UNION` of very many parts, was priced at nothing | They are refused even if their windows are small. |
| [large-answer-priced-at-nothing](large-answer-priced-at-nothing.md) | Summaries and DISTINCT queries were admitted whose answers could never be reported | Up to one more call of the sandbox for each join when a query is submitted. `HAVING` is not counted, so a query with millions of groups is refused however few it keeps. |
| [lost-survey-misjudges](lost-survey-misjudges.md) | Admission misjudges once the base and every node have lost the survey | One write of 82 bytes, at the far end of the plan's area, which a plan may overwrite. |
| [narrow-rows-exhaust-base](narrow-rows-exhaust-base.md) | Fifteen million narrow rows passed for 2 MB, and exhausted the base | A window whose lists hold over a million values in all now fails, with the reason. |
| [needless-parent-orders](needless-parent-orders.md) | Parent orders that nobody needed took the air of late windows | A whole new tree for 900 nodes takes about three rounds to lay, not one. |
| [never-judged-on-the-real-links](never-judged-on-the-real-links.md) | The first queries were judged on the map, and never on the links that are really there | An admission in the first two or three minutes is provisional. |
| [no-history-admits-everything](no-history-admits-everything.md) | With no history, a join that matched all the time was admitted and emptied a battery | With no history, a listing over hundreds of nodes is refused for energy however selective it is. |
| [orders-outweigh-a-slow-radio](orders-outweigh-a-slow-radio.md) | On a slow radio, orders took several times what the queries did | On a slow radio, wear is evened out later. |
| [quiet-mesh-hides-spells](quiet-mesh-hides-spells.md) | A query that was submitted to a quiet mesh was priced for calm air, and lasted half the season | After a gale that passes, a mesh that has fallen quiet prices spells for up to an hour. |
| [replaced-text-left-out-of-admission](replaced-text-left-out-of-admission.md) | A text that had been replaced, and still ran, was left out of later admissions | A query may be refused until a replaced text has ended. |
| [replacement-beside-its-old-text](replacement-beside-its-old-text.md) | A replacement was admitted that did not fit the air beside the text that it replaced | A query that takes over half the air, replaced by one that shares none of its readings, must be dropped first, and loses two minutes of windows. |
| [retired-dead-node-is-called-for-ever](retired-dead-node-is-called-for-ever.md) | Gauges that died and were then retired went on draining their neighbour | One that returns in silence can wait an hour to be asked. |
| [rows-through-a-subquery](rows-through-a-subquery.md) | Millions of rows were admitted if they came through a subquery that joins or groups | Such a statement is refused where its flat form is. |
| [second-cluster-overflows](second-cluster-overflows.md) | A listing was admitted whose rows overflowed when two clusters burst at once | A listing of under eight columns whose burst makes over two million rows may need a shorter window. |
| [silent-rounds-are-charged](silent-rounds-are-charged.md) | A mesh that spoke only twice an hour spent 200 times its price on orders | None. |
| [small-ram-energy-is-not-priced](small-ram-energy-is-not-priced.md) | Nodes with little RAM spent several times their price, and died within the season | The rule is coarse. |
| [spells-feed-on-their-own-news](spells-feed-on-their-own-news.md) | In air that loses over half of all frames in spells, a mesh that runs no query was empty in three weeks | The tree and `status` of such a mesh are mended slowly. |
| [spells-pass-for-a-fault](spells-pass-for-a-fault.md) | In air that fails in spells, a query runs on that would now be refused | The base cannot tell how long spells are, or whether they will last. |
| [spent-battery-is-ignored](spent-battery-is-ignored.md) | A query was admitted as if every battery were full | The same text may be admitted one day and refused the next. |
| [summaries-drain-a-battery](summaries-drain-a-battery.md) | Summaries in long windows were admitted, and emptied a battery long before the season ended | On 900 nodes, one such summary is admitted and a second is refused. |
| [survey-fault-refuses-query](survey-fault-refuses-query.md) | A fault that passed during the survey cost a query that had been confirmed | A few links that are really weak, and a loss of up to some 40%, no longer refuse a confirmed query; `meshjoin status` warns. |
| [table-change-overloads-the-air](table-change-overloads-the-air.md) | A new lookup table was admitted although its readers' old texts did not fit beside the new ones | Such a table is refused until some of its readers are dropped. |
| [three-table-join-refused](three-table-join-refused.md) | Large seeds 2047 and 2082 refuse a join of three tables, and that is no bug | Such a join on 900 nodes needs a shorter window. `meshjoin swarm` still fails those two seeds, whose scenarios allow no refusal. |
| [three-table-union-is-refused](three-table-union-is-refused.md) | A plain `UNION` of three tables was refused as one "of so many parts" | A text with nine to fifteen reads, of which pricing leaves a union unsplit, is priced without that union's rows. |
| [uneven-sampling-drains-a-battery](uneven-sampling-drains-a-battery.md) | Sensors that sample a little off the grid emptied a battery within the season | Readings cost three times what they did at admission, also for sensors that keep perfect time. |
| [uneven-sampling-overloads-the-air](uneven-sampling-overloads-the-air.md) | Sensors that sample a little off the grid overloaded the air, and made every query late | A storm's round is priced at about twice the time that it was. |
| [union-is-priced-by-one-side](union-is-priced-by-one-side.md) | A join over a `UNION` was priced by one side, or not at all | Sides that share the same readings between them by value are each priced as the fullest, so near the limit such a union is refused where its flat form fits. |
| [dense-map-unchecked](dense-map-unchecked.md) | A mesh that was too dense was not refused if it had measured links | None. |
| [fleet-change-skips-admission](fleet-change-skips-admission.md) | A change of the fleet could put running queries past their budgets, and nobody was told | Once its fleet has changed, a base prices its queries once more after each start and each change of queries, in the process that admission uses. |
| [question-cost-leaves-out-retired-gauges](question-cost-leaves-out-retired-gauges.md) | A question fetched a retired gauge's log at a stated cost of nothing | Such a question is planned once more, on the base's loop, and may now be refused for its energy. |
| [retired-nodes-relay-for-free](retired-nodes-relay-for-free.md) | Admission routed traffic through retired nodes, whose batteries never ran out | A source that only a retired node leads to is priced as having no route, even if that node has been left on. |
| [silence-passes-for-calm](silence-passes-for-calm.md) | After a restart or a quiet hour, a query was priced as if bursts of loss had ceased | After a gale that passes, a mesh in which almost nothing sends prices the bursts until something does. |
| [large-damage-ends-the-season](large-damage-ends-the-season.md) | What was admitted does not last the season once a gateway is lost | None, as it is open. |
| [large-frames-are-late](large-frames-are-late.md) | Wide readings in very large frames were admitted, and were late | A long packet on such a radio pays a frame's overhead for every 255 bytes. |
| [seldom-flags-are-underpriced](seldom-flags-are-underpriced.md) | A rolling join that is seldom due was priced at a third of what it drew | On 900 nodes such pairs are priced at twice their draw, so small batteries may refuse one that would fit. |
| [subquery-rows-are-not-counted](subquery-rows-are-not-counted.md) | A join of millions of rows was admitted if a subquery had a `LIMIT` | A burst is priced on top of the limit, though it cannot pass that. |
| [enrolled-node-blocks-admission](enrolled-node-blocks-admission.md) | A node that was enrolled but not yet installed kept queries out | While such a node is unheard, each judgement takes two more searches of the graph, which was not timed. |
| [rare-cast-is-admitted](rare-cast-is-admitted.md) | A cast that fails only for an unusual reading is admitted (a limit) | None. |
| [half-is-too-many](half-is-too-many.md) | Bursts of a second and a half were priced as calm air | Between a third and a half, the finding comes a minute later than before `ffec6de6`. |
| [repairs-are-not-priced](repairs-are-not-priced.md) | On bursty links, a quiet mesh spent up to five times its price | On small batteries or a slow radio, bursty links refuse even a light query. |
| [admitted-at-the-edge-of-the-air](admitted-at-the-edge-of-the-air.md) | A listing that needed nine tenths of every round was admitted, and was late | A steady load of 24 to 30 s is refused, with no override, though it is mostly on time. |
| [one-spell-refuses-an-admitted-query](one-spell-refuses-an-admitted-query.md) | A passing fault had admitted queries refused for good | `repairs-are-not-priced` is partly open again. |
| [join-of-row-numbers-is-refused](join-of-row-numbers-is-refused.md) | A join of row numbers was priced at every pair, and refused | None. |
| [late-refusal-shows-as-dropped](late-refusal-shows-as-dropped.md) | A query that the survey refused showed as dropped, with an older text and no reason | A query that was resumed and then refused must be added again, as it is no longer paused. |
| [preview-admits-what-an-alarm-refuses](preview-admits-what-an-alarm-refuses.md) | A preview admitted an edit that the submission then refused | A preview takes one more exchange with the process that prices, and a submission waits for that. |
| [ties-are-not-counted](ties-are-not-counted.md) | A join of the highest rows was admitted, though in dry weather all rows tie | A large join that keeps the highest rows must break their ties, as by `ORDER BY mm DESC, ts`. |
| [every-cluster-can-burst](every-cluster-can-burst.md) | A query was admitted whose window failed when three clusters burst at once | Long joins of a table with a large `burst` may need a shorter window. |
| [lasting-bursts-are-not-priced](lasting-bursts-are-not-priced.md) | Queries kept their price for steady links, though bursts of loss had shown before their first window | Two faults that come over a minute apart, before a query's first window, count as bursts. |
| [wearing-air-is-priced-in-part](wearing-air-is-priced-in-part.md) | In bursts of seconds, air time was priced as on steady links, and a query that sent nothing was free | With small batteries, wearing air refuses every query. |
| [fetch-is-not-priced](fetch-is-not-priced.md) | A query that only just fitted missed the season on steady links | More queries are refused needlessly on small batteries. |
| [listed-values-are-priced-many-times](listed-values-are-priced-many-times.md) | A join was refused though its `UNION` only shared the readings out by `IN` | None. |
| [brief-bursts-show-too-late](brief-bursts-show-too-late.md) | Bursts of half a second showed only after the first windows | Some lopsided meshes refuse a query that only just fits. |
| [luckiest-mixture-sets-the-price](luckiest-mixture-sets-the-price.md) | A query was admitted on the luckiest mixture of trees | More queries are refused needlessly on small batteries. |
| [idle-mesh-never-rests](idle-mesh-never-rests.md) | A mesh with no query went on mending its tree, or pleading for one | An idle mesh's tree stays unfinished for longer. |
| [rebuild-forgets-the-second-judgement](rebuild-forgets-the-second-judgement.md) | A change of the fleet let a query that fitted only the map run on unjudged | One more small row in each round's commit. |
