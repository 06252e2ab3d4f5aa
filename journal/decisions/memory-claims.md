# What a node's 32 KB means

**The problem.** The pools shared out all 32 KB, leaving no stack. The query plan was charged to flash alone, though the program decodes it into RAM. And a replay on MicroPython took 266 to 477 KB of heap. [memory.md](../../docs/memory.md) now says what is counted.

**The reserve.** Two ways were weighed.

| option | for | against |
|---|---|---|
| share out 24 KB instead of 32 | the pools' limits add up again | a link's model gets 2,169 bytes instead of 2,988, and the planner's sums change. So frames change on every default node, for nodes that peak at 14.5 KB |
| **keep each pool's limit, and lower the limit of all together** | nothing changes until a node really needs over 24 KB | two pools can no longer count on being full at once. Borrowing had made that so already |

Nodes of 24 KB or less have no reserve, since the manual had told their users to take it off themselves.

**The plan.** A hard charge would refuse every large mesh of small nodes, and any zone whose plan nears the 32 KB that its flash allows. So the decoded plan counts toward the peak as far as there is room, and gives way to the pools. That is a model: the program never drops it. A peak that equals `ram_bytes` shows where a port would have to read in place. In a downpour on 900 nodes the plan is 3,598 bytes, and the peak without it or the reserve is 14,664.

**Test vectors** are recorded by a command, and none is checked in. Any change to a frame, or to when it is sent, would outdate them, and there is no port yet for them to hold. The test records a node through a crash and a wipe, and replays it from the file alone.
