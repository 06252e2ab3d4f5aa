# Nodes that came back beyond a partition were probed only from the wrong side

**How it showed.** A partition had working gateways on both sides, and a second partition or sleeping relays came on top. Healthy sources were then named for a few windows. It was listed as `scale-violations`.

**Found by.** An independent check of [the mend for partitions](scale-violations.md), which brought in the first case.

**Cause.** Both cases have the same. Under the two faults some nodes are really cut off, and ignore a call. When one fault ends, they have a way to one gateway.
From then on a single failed probe renewed the verdict in each round. It came from the gateway that had heard them last, or from the nearest, and either could lie beyond the partition.

**Fix.** A failed probe speaks only for its own side (`base/health/sides.py`).

- If a silent area borders on nodes that were last heard through different gateways, each node on its edge is probed from each of its sides at once. Nobody in the area is given up until all those probes have failed in this round.
- With over 30 nodes out of reach, an ignored call of this round does instead. With fewer, nobody is given up while a living source is still being asked, as its answer may show another side.
- A route keeps to its own side five times as firmly.

We drew valleys of 12 to 50 nodes with a gateway at each end, a partition across or along them, and a second fault.

| runs that name a healthy source | the reported story, by seeds of the air | drawn valleys |
|---|---|---|
| before | 40 of 40 | 12 of 120, five of them with sleeping relays |
| probes from each side, but a call of this round always does instead | 0 of 4 | 1 of those 12, and 2 of 180 new ones |
| **the fix** | 0 of 10 new ones | 0 of those 3, and 0 of 90 new ones |

**Test.** `tests/stories/test_partitions.py`, from `test_a_node_that_is_down_is_not_probed_only_from_the_gateway_that_heard_it_last` on.

**Cost.** A dead source between gateways costs a probe from each of them, in every round that needs it. A mesh with one gateway sends the same frames as before.
With several, the base makes one more pass over the links whenever a node fails or returns. `bench scale` was not run again, so its days and times with this fix are not known.

**Tried and failed.**

| tried | the reported story holds, of three seeds |
|---|---|
| a failed probe ends the belief in a node's side | 0 |
| an ignored call ends it | 0 |
| suspects are probed from the nearest gateway (`cbf358e6`) | 2 |

A call in every round was rejected on paper: a source that is dead for good would cost its whole zone a flood in each.

**Not covered.** This was reasoned, and no run has shown it. If all of an area's neighbours on one side have been dormant since before the partition, the base does not know that there are two.
