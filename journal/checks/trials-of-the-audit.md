# Of the nine large seeds that were late at `fc189c9`, seven still are

**How it showed.** Of 70 drawn trials of 900 nodes, nine named reachable sources. They are now saved trials, as `fc189c9` drew them. Here are their late first reports:

| seed | `42876b1` | `8538d5e` | the incident now |
|---|---|---|---|
| 940002 | 0 | 5 | The base comes back just before a window ends. Batches of the two rounds before keep coming, so it takes the air for jammed, and asks nobody until the deadline |
| 940003 | 19, and 335 late revisions | 14, and 480 late revisions | 866 sources share one link in harsh air, and its queues are 20 to 30 s long |
| 940009 | 0 | 0 | |
| 940012 | 55, and 113 late revisions | 53 | 192 nodes pause while a wiped base still fetches its backlog. Probes for them fill the window of requests |
| 940025 | 0 | 0 | |
| 940036 | 4 | 1 | The base is cut off, and then 169 nodes sleep. [One cause](../bugs/lateness/outage-inflates-the-usual-delay.md) is mended |
| 940112 | 5 | 2 | Several of the base's neighbours are down, on patchy links with spells |
| 940116 | 7 | 2 | Three mass failures overlap. [One cause](../bugs/lateness/last-chance-waits-its-turn.md) is mended |
| 940126 | 0 | 13 | The base is cut off and then down during the first survey. With no tree, every round goes by detours, which crowd out the hellos that a tree needs. The mesh has not formed when windows fall due |

Since `3464248b`, 940012 has one late report. Nothing was aimed at it, so that is luck. The other counts are as in the table.

**Found by.** The audit of `fc189c9`.

**Cause.** As in the table. The incidents of 940112 and 940116 were traced on `42876b1`, and not again. Whether 940002 and 940126 turned late by a mend or by luck is not known.

**Fix.** None for these. They are open. No answer in them is wrong.

**Test.** The saved trials. The seven are in `tests/lab/still_failing/`, and may be no later than this.

**Cost.** The suite takes several minutes longer.

**Tried and failed.** To end a jam sooner, to give probes only a share of the window, and to cap timeouts: see [there](../bugs/lateness/outage-inflates-the-usual-delay.md). A larger window for the backlog of 940003
[only lengthened its queues](../bugs/lateness/backlog-starves.md). It needs fewer bytes. To replay the batches that relays have joined was not tried.
[Three mends for a window's last seconds](../bugs/lateness/three-mends-for-the-last-seconds.md) cured none of the seven, and made 940003 worse.
