# One scheduler for the air near the base

**Problem.** The base hears 10 to 20 frames a second, and fewer through a neck. Requests, orders, roll calls and the backlog each
had their own timer, and every collapse was a loop: a late wave brought requests, and they made the next wave later.

**Design.** `base/scheduler.py` gives the air to the wave, then to orders that mend the tree, then to live windows by deadline, then to
the backlog. `base/round.py` has the phases, and knows who is only slow. `base/backfill/downlink.py` bounds what has been asked for and has not come, as TCP does.

| mechanism | what failed without it |
|---|---|
| Wait for a wave for as long as it usually takes, and while batches keep coming | Hundreds of sources were asked while their batch was on its way, and the mesh stayed late for minutes. |
| A long packet that is half received counts as a batch coming in | In trial 203 a batch of 436 sources took 6 s to arrive. The base asked 208 of them meanwhile, and had no room left for those that were really lost. |
| A trickle of requests during a wave or a roll call | With none at all, one source that was no part of the wave waited for 15 s, and was late. |
| Mending orders have a window of their own | They queued behind the requests that the broken tree had caused. |
| A source is asked for what has fallen due since, without waiting for its answer | In a chain of 11 hops with bursts a round trip takes 15 to 25 s, and three in a row did not fit. |
| In the last 18 s, only the earliest window jumps the queue | In trial 1047, 234 requests for the next window went out with it, and doubled a flood's answers. |
| Nor is the next window's wave given up for slow just because this window is in its last 18 s | On `long-valley-damage`, 259 such requests filled the neck, and 34 sources of the earlier window were named. |
| The backlog waits while sources are lacking, even if those are only slow | In trial 310 it took 3.4 KB of the window 14 s after a round's end, and a live window waited 30 s behind it. |
| The backlog has a turn every 30 s, and half a window after 120 s | Windows stayed incomplete for over 600 s. |
| Its window follows the round trip | A fixed one filled the queues of a neck. |
| Where most batches are over 40 s late, a window is given up | Asking made every later window late too. |
| Plan chunks yield to other traffic at nodes, but not at the base | Without yielding, a patchy mesh sent 41,600 chunk frames, not 27,000 to 30,000. When the base yielded too, the plan took 434 s to spread, not 356 s. |

These failures were seen in traces while the design was built, or in the outside study; we did not take each mechanism out of the finished
design and run all the trials again. Of 29 mechanisms here and in [floods.md](floods.md) that were taken out one at a time, the small tests caught 28.

**Wrong guesses.** Holding back *all* requests during a wave. Treating the few sources that were lately away as excused, which saves nothing and
risks a deadline. Asking only for the span *after* an outstanding request: a window that later needed an earlier span never got it, because some request was always outstanding.

**Still open.** The scheduler does not know a neck's capacity, only its delay. See [lateness.md](lateness.md).
