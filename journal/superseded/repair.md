# Finding a way round damage in time

> Replaced by alerts, detours and a failure detector with one table, by [flooded requests](../decisions/floods.md), and by [one fixed round](../decisions/fixed-round.md) that trouble never shortens. See [docs/protocol.md](../../docs/protocol.md#when-a-node-fails).

**Problem.** A reachable source must never be named, and a long round leaves 30 s. The first engine named
reachable nodes 63 times on chaos, and `e1fb024` failed 6 of the first 120 swarm seeds. No failure was a wrong row: the
proof does not depend on any of this.

**Four designs,** each built on the one before:

| | chaos | 900-node swarm seeds 2 to 13 |
|---|---|---|
| ask along source routes, retry round each reported break (`b3210ec`) | 39 wrong names | not run |
| weigh evidence; fence a silent area and feel along its edge (`e1fb024`, to `554e3ec`) | holds, 249 days | 5 of 12 fail |
| a flood that finds all routes afresh (`2b587a1`) | holds, 245 days | 5 of 12 fail |
| the flood also takes a census, and shortens rounds for 8 minutes (`aa38ee6`) | holds, 206 days | 2 of 12 fail, both in 1 s bursts of loss |

Searching from the base costs 3 to 4 s a try, and a partition has dozens of wrong ways in. We expected the flood
to cure that, and alone it did not: it brought claims up, but the base still had no way *down* to the dormant
partners, and no more time. The census gave the first and short rounds the second. The price is a sixth of the
battery days while nodes keep failing. A promise comes before days, so we pay it.

**Smaller things that each cost a seed.**

- Answers waited for each other on the way back, and so for a dead node's timeout. In a hurry they now wait
  only while the link is busy.
- Waits were constants fitted to one radio. They now scale with the time that a frame takes.
- The tree was mended only before the next round's failures were known.
- An ask that timed out was sent again by the same route, behind its own first copy.
- A window that had been judged but not published was skipped for good once its last source was proved down.
- After a restart, the windows of the outage crowded out the present ones.
- A rally on silence alone was a false alarm in fault-free storms. It now needs failures as well.

**Bursty loss.** Quick retries all fall in one bad spell, so they are spaced out, and rounds stay short. Where a
frame takes over 300 ms a hop, sites are not used, and a mesh that can carry everything does, since every
ask is a risk.

**This was not enough.** A reachable source could still be named. The window was then reported on time as
incomplete, and completed later. [calls.md](calls.md) goes on from here.

| fresh seeds, each run once | 8 to 80 nodes | 900 nodes |
|---|---|---|
| at `0ba76f3` | 7 of 1,980 fail | 2 of 20 |
| at `9584b69` | 3 of 1,980 | 4 of 20 |
