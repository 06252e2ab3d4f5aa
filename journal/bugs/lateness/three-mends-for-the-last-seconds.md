# Three mends for a window's last seconds cure single incidents, and make a lasting overload worse

**How it showed.** The saved trials [120](trial-120.md), [412](trial-412.md), [6071](trial-6071.md), [12055](trial-12055.md) and [31333](trial-31333.md) held at `42876b1`, and are late now.

**Found by.** The saved trials.

**Cause.** Each has its own, which its page gives.

**Fix.** None. They are open. The three mends of those pages were built again, each with a test that failed without it, and were left out.

**Test.** The saved trials.

**Cost.** None.

**Tried and failed.** The mends:

1. What is owed by nodes in doubt, or unheard since the roll call, takes no room in the window from those that have been heard.
2. Once half of a window's time has gone, a flood for stranded batches also names what the earliest window lacks, if an earlier flood went out after it ended, and that is no more than 300 sources.
3. In its last chance a window is asked for despite a jam. If it lacks over 12 sources, parents and the backlog wait, for at most one last chance on end.

The rule was fixed beforehand: they go in together, unless they break another promise than lateness, or clearly raise the total of late reports over the large trials. These are late first reports, with the air as saved:

| trial | without them | with them | with them, but 3 not in a jam that is older than the window |
|---|---|---|---|
| 120 | 13 | 0 | 0 |
| 412 | 14 | 0 | 0 |
| 6071 | 15 | 0 | 0 |
| 12055 | 4, later 16 | 0 | 8 |
| 940002 | 5 | 5 | 5 |
| 940003 | 14 | 46 | 43 |
| 940012 | 53, later 1 | 41 | 83 |
| 940036 | 1 | 4 | 4 |
| 940112 | 2 | 4 | 4 |
| 940116 | 2 | 3 | 3 |
| 940126 | 13 | 13 | 13 |
| **in all** | **136, later 96** | **116** | **163** |
| 940003: revisions that still name a source 600 s after its return | 480 | 796 | 588 |
| 940003: revisions that by then still lack its rows | 0 | 17 | 1 |
| the small trials 31333 and 952036-odd | 1, 3 | 0, 3 | not run |
| other large trials that were run, of 39. All held | | 12 | 15 |

The first version was built on `5d9dc3ff`. The second was built on `3464248b`, which by itself changed two trials, so it is to be compared with the later figures.

**The first version feeds a real jam.** In 940003 the waves are jammed from 990 s. Without the mends the base asks 15 to 44 sources in each round from 1050 s, the jam is over at 1110 s, and the backlog drains again.
With them every window has a last chance, so it asks about 300 in each round, the jam lasts beyond 1170 s, and the backlog gets no turn from 990 s until then. That much was asked without mend 1 too, and without the wait of parents and the backlog.
Without the asking in a jam it was less. A second seed of the air also showed more requests, but not a longer jam.

**The second version** therefore gave up a window, as before, if the waves had been jammed ever since it ended. All the stories held with it. But 940003 was still worse than without the mends, and so was 940012.
Those were not traced. Each figure is of one seed of the air, and counts in such trials swing widely with luck, so this does not show that the second version does harm. It shows no gain in all.

Not tried: mends 1 and 2 without 3, on all the trials. Together they made 120 and 412 hold, and neither asks anybody in a jam.
