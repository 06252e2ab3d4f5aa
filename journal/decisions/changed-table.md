# From which window a changed table applies

**Problem.** A load replaced each query that read the table, so it applied from the first window that *started*
two minutes later. A 24-hour alarm followed a lowered threshold a day late.

**Chosen.** It applies from the first window that *ends* two minutes or more after the load, but from none
before the text's own first. The text goes on under a new id, whose record names the submission that it
`renews`. The first window follows from the two records, so the base and the verifier work it out apart.

The window under way must be exact under the new table. Evidence is kept by block, and a block's digest
covers each station's threshold, so nothing that the old threshold vouched for counts for the new one. The
proof finds every source lacking, and the slow path asks each for what passes now. No new rule was needed
for that, and admission already makes sure that a window fits the logs.

Where the blocks are the very same, as when only `HAVING` reads the threshold, that would fetch a whole
window of raw readings for nothing. So such a renewal keeps the earlier `plan_id`: the planner sees no
change, the evidence is shared, and not one frame differs (`tests/stories/test_changed_table.py`).

| way to share evidence | verdict |
|---|---|
| the same id for the planner and the evidence, if all blocks are equal | chosen: one stored column, and no change in the planner |
| evidence keyed by digest alone | would change the traffic of runs in which no table changes |
| translate keys where batches come in | the old and the new key may be placed differently in the middle of a pane, and then collide |
| keep the first id inside `Query`, block by block | collides with the ids that admission makes up |

**A trap.** The old record cannot simply end with its last window. For a long window that lies in the past,
and five places read "ended before its successor came" as a pause. It ends no sooner than the load.

**Measured** in a storm, with a window that advances by 5 minutes, and a threshold lowered so that 1% of the
readings pass. The delay of the first report under the new table; the usual one is 4 to 9 s.

| nodes | window | the threshold is read by | asked when the window ends | fetched ahead |
|---|---|---|---|---|
| 200 | 1 h | `HAVING` | 3.6 s | nothing to fetch |
| 200 | 1 h | `WHERE`, flags or counts | 11.8 s | |
| 900 | 1 h | `WHERE`, flags | 44.4 s | |
| 900 | 3 h | `WHERE`, flags | 66 sources named late at 59.4 s, whole at 87.2 s | 21.4 s |
| 900 | 12 h | `WHERE`, flags | | 55 sources named late at 59.4 s, whole at 169 s |

I had guessed that the slow path alone would do, since a source with nothing that passes answers in a few bytes. It did not at
three hours. So `results/forerun.py` asks for the uncovered span as backlog, from the load on. It stops at the
last pane's edge before the new blocks have spread: a source works out the pane in progress from its log
anyway, and to ask for that would turn a tumbling summary, which needs no fetch at all, into raw readings.
Each load above came just two minutes before a window's end, which is the worst case.

**Left open,** until [a request could name its fragment](named-fragments.md). A source with any reading outside its band answers with
all its readings of the span, so at 12 hours, 54 gauges sent about 230,000 readings for 54 flags. The first
report is then on time but incomplete, and is revised. The cure is a reply that holds only what passes, or a
digest, which is a change to the wire.
