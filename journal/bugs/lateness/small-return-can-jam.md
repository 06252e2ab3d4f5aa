# A few gauges that return in a cloudburst jam a narrow mesh

**Still open.** It was [suspected](cloudburst-jams-a-narrow-mesh.md#two-windows-were-still-late), and no trial had shown it.

**How it showed.** The gorge of saved trial 8100160 was given one fault in place of its own: a partition of 8 to 14 of its 57 nodes, for about 340 s.

| away | back at | runs | late |
|---|---|---|---|
| nobody | | 6 | 0, and no wait reached 20 s |
| five different sets | 638 s | 15 | 0, but three waits were over 44 s |
| 10 or 12 sources, nearly all of the cluster that bursts | 618 or 645 s | 12 | 2 |
| the same | 738 or 770 s | 12 | 8, with 3 to 16 late window ends |

**Found by.** A search for it.

**Cause.** Traced at the base in the test's story, where 12 gauges that sample twice a second return at 560 s, eight relays out, with 30% loss.
The excuses for a return count sources, and begin at 13. They take no account of bytes. So the window to 540 s, which may name all 12, has their raw readings fetched at once.
Those answers arrive from 567 to 616 s, and the round to 570 s queues behind them. The base asks for that round too, and calls four times by 621 s, which adds copies.
The windows to 570 and 600 s then name 5 and 10 sources, among them some that were never away.

**Tried and failed.** Each with several seeds for the air.

| tried | runs | late | sources named in the two windows, mean |
|---|---|---|---|
| no partition | 6 | 0 | 0 |
| nothing | 6 | 6 | 22 |
| a long window excuses any source that owes it much | 6 | 6 | 22: the same runs |
| every excuse holds from one source on (`FEW_SOURCES` and `HEAVY_SHARE` are 0 in `base/results/waits.py`) | 6 | 6 | 13 |
| no backlog at all after the return | 4 | 4 | 27 |

So excuses alone do not mend it. The window to 570 s may not name those gauges, and still needs their readings from before the return. Dropping repeats at the bottleneck was not tried.

**Test.** `tests/stories/test_small_returns.py`, expected to fail. The same story holds with no partition.
