# After a wipe, a reader's cursor alone says what it is owed

**Replaced by [epochs](epochs.md).** Stand-ins worked only because the emulator read the store just before it wiped it.

**Problem.** Eight known issues had one cause. As the store was wiped, the base had to guess, once and for all readers, which windows to report again.
It guessed from names, open streams, what it had sent and who had left. Too few lost windows in silence. Too many gave other readers a second first report, perhaps a poorer one, and held up new windows.

## Options

| option | |
|---|---|
| guess better | three rounds did: [cursors](../bugs/store/wipe-takes-unread-reports.md), [only what is said](../bugs/store/wipe-trusts-what-was-sent.md), [names](../bugs/store/slow-client-loses-windows.md). Each left a reader that looks like another |
| repeat everything (`369c09a`, `e6dc48ed`) | thousands of repeats, and new windows wait behind them |
| repeat on request, at the end of the one sequence, and filter by reader | worked through. Once two readers have taken a new report they present the same number, so the filter needs names again |
| the same, with a field by which clients drop repeats | worked through. Every existing program would get more repeats than before |
| **repeat on request, under numbers below the first new report** | chosen |

Report numbers jump at each start, by a million for each second away. The windows that are made again, *stand-ins*, take numbers in that gap, in the order of the lost reports.
A lost number then maps to a place among them, a stand-in's number is such a place, and any later number is past them all. So the base keeps nothing about readers, and no reader sees what another asked for.
The run's folder keeps the stand-ins apart, so it still goes on "from the first window that had no report".

The emulator, as the operator, gives back each lost report's number and window, and says which windows were open. It gave back their starts before. No row, name or status survives.

## What goes to every reader

A stand-in cannot be revised, since its reader's cursor moves on. So three kinds of window are reported afresh, in the store's own sequence:

- one that was still open at the wipe, and the last ones of a query that was dropped by then. Everyone lacks those;
- one whose stand-in lacked a source, once it is complete.

The last is what is left of `wipe-repeats-a-window`, and [no reader that presents only a number can be spared it](lost-store.md#what-no-design-can-do). A mark on the repeat would not help: only a client that remembers its windows could use it, and that one needs none.
Two more kinds [have been ended](../bugs/store/wipe-repeats-final-windows.md).

## With no reader

`7f35ebad` reported the open windows, and a dropped query's last ones, unasked. It was rejected, because the run's folder then had windows that the contract does not allow. [They now have a folder of their own](../bugs/store/wipe-waits-for-a-reader.md).

Final windows are still made again only for a reader. So one that first asks after the run's end, when there is no mesh, gets 410: `reader-returns-after-the-end`.
Readers with names used to find theirs waiting. But a name was only a guess that its owner would return, and [each way of guessing lost windows in silence](#options). To make all again unasked was built twice, and cost thousands of repeats' worth of air.

## Wrong turns

- **A `follows` for each reader,** so that stand-ins would join the chain. One number would then have two texts. A stand-in follows 0 and is followed by none, and [is marked](../bugs/store/follows-rule-discards-stand-ins.md).
- **An incomplete window always to everyone.** One dead gauge and one new reader would have taken back every complete window from all the others.
- **A bound on how far ahead of a reader to fetch.** A script that comes once an hour would never catch up.
- **An empty page with a header while a reader waits.** It broke no poller, but [did break a pager](../bugs/store/page-is-empty-while-stand-ins-are-made.md).
- **Stand-ins in the order of their windows.** A window that was revised late would then come twice, or not at all. They come in the order of their last reports.

## Measured

In virtual time, with three pollers at once: one from 0, one that was 60 s behind, and one that was caught up. The wipe lasts 10 s, and times count from its end.

| scenario, wiped at | from 0 | 60 s behind | caught up |
|---|---|---|---|
| `hydrology`, 4,000 s | 1,001 stand-ins by 150 s | 16 by 55 s | none |
| `tarrow`, 1,500 s | 659 by 160 s | 70 by 100 s | none |

Every stand-in was complete, with as many rows as before. Every new window was complete and on time.

One record by `tests/outside` had 60 real nodes, a wipe and two dozen other faults. Its 44 stand-ins were true, and no stream lacked a window or got a stand-in for one that it had.
Fifteen complete windows came afresh with fewer rows, as sources had lost their logs too. For 13, a client had asked for the lost rows. That is `lost-store-takes-back-complete-windows`.

## Cost

- A reader that lacks lost windows waits for them before it gets a new report. So does the first to start from 0 after a wipe, for the whole past. `lost=false` avoids that, and the console sends it.
- Nothing is fetched before a reader comes. One that comes only after the run's end gets 410, where a named one used to find its windows waiting.
- Store version 13. The list of lost reports is in the store and in `resume.log`.
- `meshjoin verify` [at first](../bugs/verify/verify-trusts-a-wiped-base.md) did not see stand-ins, and took the base's word for what readers asked, so it would have missed a base that forgot a request.
- An independent check found that this had loosened tests and the verifier. They demand again what they did, and what then fails is a known issue: a run with no reader, and the order of what comes afresh.
