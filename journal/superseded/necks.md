# When damage leaves one way through

> Replaced: these rules gave way to [one scheduler](../decisions/scheduler.md) for the air near the base. For where repair can still fail, see [docs/protocol.md](../../docs/protocol.md#the-deadline).

**Problem.** At `4e263c0` about one full-size swarm seed in twenty named a reachable source, most of them with patchy links.
A trace of each, with the frames within two hops of the base counted by kind, showed that the base was seldom short of
air or time. It waited when it could have asked, spent the air on the dead, or believed what was not so.

**It waited.**

- It went on listening for 6 s, of 23 that were left, after it had been told which relay had failed. Now it does not wait for sources behind a known
  failure, and for a few others only as long as recent rounds have taken (`base/collection.py`). Our first rule ignored those
  recent rounds, and cut healthy ones short on a single road. Sites then seemed to fail, and were given up.
- Its timers came from the loss in the settings, which may flatter the links. They now come from the slowest surveyed route.
- Bounds were asked for, then readings, then the partners' readings: three trips. With time for few, it asks for the readings.

**It spent the air on the dead.** Along a partition's edge, tries at silent nodes were 130 to 200 of about 300 frames in
4 s. A limit on how many were out at once did not help, since they fail quickly and make room for more. They now have a
ration: 15% of the air while anything else wants it (`base/probing.py`). Nodes inside a partition took a further fifth, trying
each neighbour in turn, and now wait twice as long after each failure. In a crowd a node passes a rally on once, not twice:
1,350 beacons, from 1,890, and the answers come no later. Hellos and bulk orders wait while a deadline is near.

**It believed what was not so.**

| belief | what followed | now |
|---|---|---|
| a node that was down and misses a rally is still down | after a partition healed, answers that were slow or lost got 7 sources named, with 30 s to spare | not beside nodes that have just come back |
| three beacons from a neighbour make a good link | over many rallies a one-way link at 15% came to look good, and swallowed 700 answers | such signs fade, and acknowledged frames count |
| a link that failed is closed for the round | the only link to 100 sources failed once, and they were not asked again for 8 s | it is only dear, once its far end is heard |
| whoever misses a rally is absent | a slow rally left every node absent, and the base crept outward a hop at a time | once eight of them are heard, it is the rally that failed |
| answers after the count are an area opening | each slow rally called another | none is called while they come |

**A late start.** Where the base was cut off for its whole warm-up, all 900 nodes repeated their full hellos at once, over
100 in every 3 s for more than a minute, and the base then asked for hundreds more along with its first asks. Now a repeated hello is
brief, the base asks for those that it lacks only when no window waits, and an ask for a node that may have missed its slot
brings the slot. Seeds 620, 713, 1047 and 1111 had failed, and pass with all of these in. Attaching the slot only after a node had said that
it lacked one was not enough: its hello was often the thing that had been lost.

**What failed.** A rally's answers come in some 2,200 packets, and we tried to make them one wave. Timing them by distance saved
6 to 16% of the base's frames and made the median answer 2 s later. Holding them longer near the base saved 7 to 27%, and
everywhere up to 12%. Neither was kept.

**What it cost.** In the worst of three seeds, from `4e263c0` to `cb2f75f`: tarrow 575 to 570 days, dry 656 to 668, front 322 to
311 and patchy 505 to 500. That is about the noise between seeds, except perhaps for front. Under faults, creek-chaos went from
235 to 348 in the worst of 20 seeds, and chaos from 232 to 224 in the worst of five, though its median rose from 246 to 252.
The baselines share the stack, and moved too: filter-only from 332 to 330 days on tarrow, 340 to 335 on dry, 285 to 279 on front
and 284 to 278 on patchy. In the generated patchy weather ship-all fell from 445 to 389, which we have not traced.

| fresh seeds, each run once | 8 to 80 nodes | 900 nodes | 900 nodes, patchy or bursty only |
|---|---|---|---|
| at `4e263c0` | 4 of 1,980 fail | 2 of 86 | |
| the commits up to `72df87e` | 0 of 700 | 2 of 63 | 3 of 30, and 1 of 14 |
| up to `f3127ee` | 1 of 1,000 | | 2 of 40, and 1 of 41 |
| up to `f8711f2` | 0 of 900 | 1 of 56 | 1 of 34 |
| at `cb2f75f`: seeds 1,000,001 to 1,001,980, and 20,001 to 20,020 | 0 of 1,980 | 0 of 20 | |

The 900-node figures say that about one seed in fifty still fails, so twenty in a row pass about two times in three.

## Not solved

A reachable source can still be named when the air is really short. The window is reported on time, as incomplete, and is
completed later. Of the full-size seeds that have ever failed, those in `tests/lab/still_failing/` still do, and several
others pass with only seconds to spare. They are of three kinds.

- **Hundreds of sources behind one poor link.** Its frames get through one time in four, and a round no longer fits. The base
  does not know that link's capacity, and asks again for what is still queued. A window that follows what is delivered would help.
- **A mesh that could not be commissioned until windows were owed,** because the base was down or cut off for its whole
  warm-up. The plan and a round in full then need about all of the deadline.
- **One-second spells on top of wide damage,** where one trip takes 20 s.
