# Flags and totals of several rounds never listed a dead sensor in `no_reading`

**How it showed.** Two gauges ran, and their sensors had stopped. A summary of 30 s listed them in `no_reading`. The same in windows of 60 s did not, so a blind catchment passed for a dry one.
So did a `DISTINCT` listing, which the console showed as a green "No matches". No row was wrong, and `/status` said `no readings`.

**Found by.** An independent tester of the core.

**Cause.** A batch said who took no reading in its own round. A source that only sums is silent in the pane's earlier rounds, so the base could not know that of the whole window.
The same held in a join of two rounds, for a probe that was woken in the second, and for any source whose first batch was lost.

**Fix.** When a window of several rounds is due, a batch also says which of its blank sources took a reading earlier in it. The others took none at all.

| option | why not |
|---|---|
| let `blank` speak for all the time since the source last spoke | no new bits, but a woken probe would then hide a dead sensor from windows of one round, and a lost batch breaks the chain |
| an empty `Logged` beside the batch | notes are dropped when a pool is full, and nothing follows `complete`. It also costs ten bytes for each dead sensor in each window |
| a set of the sources that were blank throughout | a dead sensor stays dead for weeks, and would be named in every window |
| a set of the blank sources that were *not* blank throughout | chosen: with dead sensors it is empty, which is one bit, and with no blank source it is not sent |

**Test.** `tests/stories/test_no_reading.py`, the last three.

**Cost.** Traffic changes only where a source takes no reading in the last round of such a window. That can happen in 28 of the 126 saved trials, and all of those were run.
None is worse. By luck alone, 412 and 6071 now hold, and 940126 has 3 late reports where it had 13.
