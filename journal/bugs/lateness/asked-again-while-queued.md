# Sources whose answers were only queued were asked again, and the copies made the next windows late

**How it showed.** In saved trial 120, 424 sources were asked over a poor link. Their answers took up to 40 s. After 24 s, 178 were asked again, and about 300 facts then came that said nothing new.
They held up the next wave, whose sources were asked in turn.

**Found by.** The author, while tracing saved trial 120.

**Cause.** A request timed out by the clock, whatever its branch was doing. A reply that a relay had closed early, in a full queue, cut the time further.

**Fix.** A request does not time out while more than a quarter of the first window is awaited through the same neighbour, and that neighbour is still delivering or a wave has the air.
It does after 45 s. One that is really lost times out when the others have been answered. Probes, and requests for a few sources, are as they were.

We measured it, with the mends for [a restarted base](restarted-base-asks-for-its-wave.md) and [a long roll call](long-roll-call-starves-requests.md), on 169 sources behind one poor link
that lose a round, a relay or some nodes. The air is made so tight that some of these cannot be on time.

| seeds | late rounds, before | after | useless facts, before | after |
|---|---|---|---|---|
| 24 that it was worked out on | 25 | 11 | 3,389 | 2,433 |
| 24 others | 43 | 29 | 4,376 | 2,390 |

Collapses are shorter, and hardly rarer: 15 of the 48 runs had a late round, and then 13. Trial 120 still fails.

**Test.** `tests/base/backfill/test_downlink.py::test_a_crowd_is_not_asked_again_while_its_branch_still_delivers_but_is_not_awaited_for_ever`

**Cost.** When hundreds are asked, one that is really lost is repeated later than before.

**Tried and failed.** None of these was kept.

- The same patience for a few requests: 29 late rounds in 23 runs, against 30.
- Shrinking the window when urgent answers take over 9 s: 30 late rounds, against 30.
- No turn for the backlog while a wave is out or a window is pressed, for up to two minutes: 38, against 40.
- After outages of 200 to 400 s, having the backlog yield to a lacking crowd: 22 late rounds in 16 runs, against 26, all from one run. Keeping it out of the wave as well: 23, with more windows left incomplete.
  The backlog is itself too slow in the hardest trials (seed 950012), so it has no air to give.

Asking the partners of up to 50 sources along with them was not built. Seeds 940002 and 940009, which had shown those second trips, now hold without it.
