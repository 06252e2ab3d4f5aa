# Trial 209: 19 sources were late after a restart, a partition and the return of 16 nodes

**How it showed.** At `2f1e556`, 14 reports of the windows to 840 s named up to 19 reachable sources, 8 to 12 hops out. A revision followed after 132 s. No other promise was broken. It had held at `434cf99`.

**Found by.** The saved trial, when [two mends for energy](dead-relay-drains-its-neighbours.md) changed its air.

**Cause.** Traced only in outline. The base came back 15 s before the window ended. Within the next 20 s, 101 nodes returned from a partition and 16 from a long crash.
Floods then took the air from 20 to 25 s and from 40 s on, with the base's share at up to 88%, and few answers came. Why those 19 were not among them is not known.

**Fix.** None. It is open. The mends for energy stay, since a battery that misses the season is worse than a late window.

**Test.** The saved trial, unchanged, in `tests/lab/still_failing/`. It may have no more late reports than these.

**Cost.** None.

**Tried and failed.** The four mends of trials [120](trial-120.md), [641](trial-641.md) and [246379](trial-246379.md), together. With them this trial holds, but that one run cannot be told from luck:
over other seeds of the air they made those three trials no better. So they were not kept.
