# Trial 31333: one answer met spells on a long chain, and was a second late

**How it showed.** One report of the window to 645 s names one reachable source. No other promise is broken. The trial has 63 nodes, and 30% loss in spells of a second.

**Found by.** The saved trial, when the mends of [trial 209](trial-209.md) and their fellows changed its air.

**Cause.** The window waits 15 s for its round. That round's batch of 30 sources was lost in a spell of over 7 s, on a chain of relays. They were asked with 29 s left, and the request
took 23 s to reach source 40. A flood reached it sooner, but its answer took 13 s for its first seven hops.
The mends play no part in that: from the same state at 605 s, the code before them sends the same number of frames, and is as late. With 30 other seeds of the air, one run is late with them, and none without.

**Fix.** None. It is open.

**Test.** The saved trial, unchanged, in `tests/lab/once_failed/`. It holds since [the mesh mends itself](../../decisions/self-mending-mesh.md).

**Cost.** None.

**Tried and failed.** Trial 105764 was late in the same way, once, with an earlier version of those mends. Asking the last few sources of a window again, even while later windows lack many,
gained nothing there: over 61 seeds of the air, 4 windows were late with it and 4 without. That it holds now is luck.
