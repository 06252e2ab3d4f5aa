# A base on a mast that missed the survey jammed its mesh for good

**Seen in** seed 950020 with 900 nodes, which had reached only mesh second 730 after 28 minutes. The base starts 24 s late, and its neighbours are cut off until 181 s.

**The capacity.** Everyone hears a mast, so the slot for its acknowledgement needs the whole mesh not to be listening. Each frame to it takes about 26 ms of everyone's air, even if it cannot arrive.
The whole mesh can send it 38 frames a second.

**Cause.** Nodes learn from the base's survey that it cannot hear them, and this base sent none. So each of 900 answered its solicitations, tried three times to prove the link, with 7 tries each, and asked it for the plan.
That is about 29 frames each, or 680 s of air. Frames waited 15 s for the air at mesh second 40, and 69 s at 280. A frame is stale after 20 s, so nothing that the base said was accepted, and it had no hello at 560 s.

| option | verdict |
|---|---|
| Tell nodes where the base stands | A node knows only its own row of the map, so the place would have to go into the base's broadcasts. It would not help with a mast on another node, or a wrong map. Not built |
| Let only a random share answer, and double it | 26 of 900 are real neighbours, so 100 wasted frames buy 3 answers. Not built |
| **Take the wait itself as the sign** | A frame over a link that has never been proven, which has waited 2 s for the air, has stood behind some 75 others. The node then ignores that neighbour's broadcasts for half an hour, or until it is addressed |
| Let nodes take a call straight from the mast, and pass nothing on | It would save the 3 to 4 s for which each flood blocks such a base, but renews no gradient. Not built: trial 940002 was late for [another reason](../../decisions/self-mending-mesh.md#the-second-pass) |

**Now** the first solicitation still costs 23 s of air, once. From then on no frame waits 2 s, and all 900 hellos are in 140 s after the partition ends. The trial takes three core-minutes, keeps every promise, and its longest wait is 19 s.
A real neighbour that is caught by the rule finds the base by its own solicitations, which are answered by address.

**Test.** `tests/stories/test_masts.py`.
