# A wiped base gave up fetching the mesh's plan, and could read no wave for ten minutes

**How it showed.** In hard seeds 4000128, 4000171 and 3000038, every window was late for 6 to 11 minutes after a wipe, although batches kept arriving.

**Found by.** Drawn trials with 900 nodes.

**The bytes and the capacity.** Under damage the base takes in 300 to 500 bytes a second, so 9 to 15 KB in a round.

| after a wipe, it needs | bytes | until then |
|---|---|---|
| the plan that the mesh runs | several KB, from one neighbour | no batch can be read |
| the hellos | about 18 KB | routes rest on the map |
| a tree, with its answers | about 6 KB | the old tree still works |
| each round's wave | 0.2 to 6 KB | |
| the same round by requests | 12 KB | |

So only the plan is urgent, and without it requests alone fill the channel.

**Cause.** The base did all of these at once. Its own roll call and requests held the chunks back, and the serving node then rested four times as long. After 40 s the base gave up, and wrote a plan afresh.
That had to reach 900 nodes through a full channel. This is inferred from the traces and from the fix's effect: the fetch itself was not logged.

**Fix.** The roll call waits for the plan, for up to 40 s. A node that serves a gateway does not rest. And the base gives up only after 40 s in which no chunk has come.

| late window ends, one run each | before | after, with other changes |
|---|---|---|
| 4000128 | 13 | 0 |
| 4000171 | 22 | 13 |

**Test.** `tests/gateway/test_radio.py`, for the patience. The trials are too slow to keep.

**Cost.** Hellos start later by the time of the fetch.

**Still open.** 4000171 was not traced again, and 3000038 was not run again. A base whose gateway is at the end of a wire could not see chunks come, and was [mended later](wiped-base-gives-up-the-plan.md).
Hellos still take a third of the channel for minutes, and the base orders a whole tree although the nodes have one. A parent in each hello would spare that.
