# Coming to the present after a long outage

**Problem.** A base that has been off for eight hours owes 38,400 first reports for 40 queries of 30 s, all within a minute of its return, and in order. It made 90 a second: [the bug](../bugs/lateness/long-outage-blinds-the-base.md).

| option | |
|---|---|
| report the present first | clients and alarms rely on the order. Not built |
| one report for a run of windows | every reader would have to change, and each window still needs its own revision. Not built |
| only take the backlog out of each turn's work | judging and answering a window then still took about 3 ms on two nodes, as its revision does now: two minutes in all |
| cache answers by their input | judging and naming grow with the sources, and would remain. Not built |
| **one statement and one answer for all of a text's blank windows** | chosen. What is left is the store's write |

- **Hurried.** Only the newest 500 windows of an outage, and all of its last two deadlines, wait for their sources. The rest are due at once, and nothing is fetched for them first, so they stay blank. They had no route, so their reports may name anybody.
- **Opened 2,000 at a time,** shared out among the texts, so that a slow one holds up no other.
- **Blank** means: no reading, no batch of the text's blocks, and the same word on each source as in the window that was judged. Not so a long total, a window with a leaver, or one in which a condition on `ts` may have settled a pair.
- **Revised after the present,** oldest first, and only as fast as the sources answer. To judge them all at once would hold an entry for each window and source.

## Measured

On the wall clock, eight hours and 40 queries, one run each, on a machine with over twice as much work as cores.

| | before | after |
|---|---|---|
| 2 nodes: until the outage's windows are out | 9,373 after 124 s | under 30 s, with four alarm rules |
| the same: revisions afterwards | | 120 a second, with no window late |
| 288 nodes, half of the queries joins | not run | 46 s. All but the newest took 31 s, seven eighths of the loop's time in publishing |
| a week's outage, off line: the processor time of the longest of the first three turns | 8.7 s | 0.8 s |

The first turn grew with the outage. At 20 s it causes a takeover, which is projected at 16 days for 40 queries, or 40 hours for 400. The successor allows twice as long, so it would not have repeated for ever. The watchdog's 120 s would have, at six times those lengths.

## What is left

- A report takes about 0.7 ms to write to both copies. So over some 60,000 windows are late: `day-long-outage-is-late`.
- Windows that are not blank take milliseconds each, as before. So are those that a gateway has kept, and all that a base has heard while its disk was full.
- Each round still goes through all the incomplete windows a few times. A restart before they are revised judges them all.
- The emulator could not keep up with 288 nodes on that machine, so their revisions were not seen on the wall clock. Nor was any of this run with standbys.
