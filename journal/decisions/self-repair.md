# A mesh that repairs itself, and where it is still too slow

> Partly replaced: alerts and detours stand, but shortened rounds gave way to [one fixed round](fixed-round.md), and what was still open to [the scheduler](scheduler.md) and [flooded requests](floods.md).

**The problem.** In the first engine the base found every failure and ordered every repair. After wide damage its requests
could not finish in time, and `scatter` named reachable sources in three seeds of five.

**The choice.** A parent that misses a promised wave polls, and alerts the failed relay's children. They send the same
batch down an ETX gradient, as in the Collection Tree Protocol. The base requests only what is then still lacking, and
floods a roll call after wide damage. How long a link may stay silent is measured, not configured.
docs/protocol.md has the messages and the sum of the times.

**Assumptions that were wrong.** Each was found in a trace.

| we assumed | what happened | the mend |
|---|---|---|
| 1.3 s of silence means a dead neighbour | in `gusty`, roll calls followed each other without end | nodes report spells that they sat out, and the base floods more patience |
| the base can count false alarms instead | `creek-chaos` was taken for harsh air, and fell from 441 days to 306 | only a node that has seen a spell reports it |
| remembering the latest alert is enough | two alerts that crossed kept each other alive for ever | each is noted in the failed neighbour's entry |
| a wave takes as long to send as the clock says | a paused node promised its next wave 37 s late, and was taken to be in a loop | the measure is bounded |
| a batch shows that its sources are alive | they had failed since, and a second roll call followed the first | it shows that they were alive when its round ended |
| suspects can be cleared from the border inward | one hop for each round trip is too slow in a long neck | a probe goes on to the farthest source |
| one flood reaches everyone at start-up | it died in a neck, and nothing more was tried for 200 s | it is repeated until most have answered |
| a node that was silent during a hole had crashed | it had been heard after the hole began, and a sum lacked its readings | the last word counts too |

**Thirty seconds are not enough after scattered damage.** A 30-second window in a 60-second round leaves 29 s. On `scatter`,
seeds 3 to 10, the number of seeds that named a reachable source was:

| | seeds of 8 |
|---|---|
| as it was | 6 |
| smaller dispatches; smaller batches; a larger window; fewer roll calls; no spreading of detours | 6; 7; 7; 7; 7 |
| requests earlier; later | 7; 6 |
| a shallower tree | 3 |
| **30-second rounds for 20 minutes after scattered damage** | **0**, and none in seeds 1 and 2 |

That costs `scatter` about 5 of its 217 days. It does not help against the first blow, which in that scenario happens to be
survived. Applied after a partition too, it cost `chaos` 45 days and broke the promise in both seeds tried, for a reason
that we did not find. So only scattered damage shortens the rounds, and that fault is hidden, not mended: `totals-chaos`,
seed 1, is late in nine windows, perhaps for the same reason.

**Still open.** Of the saved trials in `once_failed`, 30 of the 38 with 900 nodes name reachable sources, and so do eight small
ones. Always running
short rounds, a larger window, fewer roll calls, earlier requests and quicker retries each left most of them failing. The
traces show three causes. After the base or its neighbours return, several rounds of 600 sources must be fetched one by
one, because nodes do not send again what the base missed. A late wave makes each ancestor time out in turn, and the base
then requests what is still on its way. And with bursts of a second at 30% loss, a round trip of 12 hops takes 20 s,
because every hop waits for one neighbour.
