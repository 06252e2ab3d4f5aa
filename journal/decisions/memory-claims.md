# What a node's 32 KB means

**The problem.** The pools shared out all 32 KB, leaving no stack. The query plan was charged to flash alone, though the program decodes it into RAM. And a replay on MicroPython took 266 to 477 KB of heap. [memory.md](../../docs/memory.md) now says what is counted.

**The reserve.** Two ways were weighed.

| option | for | against |
|---|---|---|
| share out 24 KB instead of 32 | the pools' limits add up again | a link's model gets 2,169 bytes instead of 2,988, and the planner's sums change. So frames change on every default node, for nodes that peak at 14.5 KB |
| **keep each pool's limit, and lower the limit of all together** | nothing changes until a node really needs over 24 KB | two pools can no longer count on being full at once. Borrowing had made that so already |

Nodes of 24 KB or less have no reserve, since the manual had told their users to take it off themselves.

**The plan** at first counted toward the peak only as far as there was room, and was said to give way to the pools. But the program never dropped it, so an overflow was reported as exactly `ram_bytes`, and `verify` passed it (`large-plan-hides-in-the-peak`). In a downpour on 900 nodes the plan is 3,598 bytes, and the peak without it or the reserve is 14,664.

| option | why not, or what it costs |
|---|---|
| report the true sum, and change nothing else | `cloudburst-tight` then overflows, and nothing would stop it |
| count the directory and its columns as read in place, from flash | the program does not do that. It would hide the same bytes in another way |
| drop the decoded plan when the pools need its room | a node runs on that copy while a new plan overwrites the one in flash |
| **charge it first, and let the pools share the rest** | on `cloudburst-tight` (900 nodes of 8 KB, seed 1) every promise holds, but 410 days become 360, 91 J become 199, and the 99th percentile of delay goes from 10 s to 32. The old figures were those of a node with up to 11.8 KB |

Frames change only in runs in which some node's peak was exactly `ram_bytes`. Admission refuses a plan that would not leave the pools a third of their room, or 4 KB. So one zone holds about 4,000 sources, where its flash allowed 7,900. `province`'s longest plan, of 17,048 bytes for 400 queries, still fits, but leaves the pools 4.6 KB. What that costs was not measured.
To win the room back, a node would have to decode only the part of the directory that it meets.

**Test vectors** are recorded by a command, and none is checked in. Any change to a frame, or to when it is sent, would outdate them, and there is no port yet for them to hold. The test records a node through a crash and a wipe, and replays it from the file alone.
