# Coming to the present after a long outage

**Problem.** A base that has been off for eight hours owes 38,400 first reports for 40 queries of 30 s, all within a minute of its return, and in order. It made 90 a second: [the bug](../bugs/lateness/long-outage-blinds-the-base.md).

| option | |
|---|---|
| report the present first | clients and alarms rely on the order. Not built |
| one report for a run of windows | every reader would have to change, and each window still needs its own revision. Not built |
| only take the backlog out of each turn's work | judging and answering a window then still took about 3 ms of the base's processor time on two nodes, as its revision does now: two minutes in all |
| cache answers by their input | judging and naming grow with the sources, and would remain. Not built |
| **one statement and one answer for all of a text's blank windows** | chosen. What is left is the store's write |

- **Hurried.** The newest 500 windows of an outage, and all of its last two deadlines, have their full time. Each older one falls due sooner by twice what the windows after it could take to answer. So about 3,800 wait for their sources on a small mesh, and 1,600 on 300 nodes. The rest are due at once, and nothing is fetched for them first, so they stay blank.
  At first all but those 500 were due at once. An independent check objected that a small mesh could complete far more in time.
- **Opened 2,000 at a time,** shared out among the texts, so that a slow one holds up no other. One commit names about 100,000 sources at most. Without that, a turn with alarms on 289 nodes took 5 s, and grew with the mesh.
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

Those runs had all but the newest 500 due at once. So had these three:

- With two bases and three members of etcd, the latest window came after 23 s. The active base was killed among the revisions. There was no other takeover, and no late window.
- On 2 nodes with 40 alarms, 42 s.
- On 288 nodes with ten alarms by node, 84 s, and `status` warned. Each report worded every place's doubt afresh, and read the last windows' back. Without that, 57 s.

With the older windows falling due in turn, and ten alarms: eight hours on 2 nodes took 44 s, and 2,241 first reports were final. Two hours on 288 nodes took under 49 s.

**Cost.** In a simulated outage of two hours, with 120 nodes, eight queries and only 500 windows waiting, there were 1,416 more reports. All windows were complete within 150 s, before and after, and the verifier found nothing.

The first turn grew with the outage. At 20 s it causes a takeover, which is projected at 16 days for 40 queries, or 40 hours for 400. The successor allows twice as long, so it would not have repeated for ever. The watchdog's 120 s would have, at six times those lengths.

## Alarms first

Order is promised only within a query. So while an alarm's windows are blank, it has 30 shares of those 2,000 for each that another query has. The whole backlog takes no longer.
With one alarm among ten queries and a day's outage, the alarm comes to its last hour within 5,760 reports. With even shares that takes about 27,600 (`test_an_alarm_comes_to_the_present_long_before_the_other_queries`).

## Why the promise cannot be kept for any length

P14 and P15 were marked as weakened for this. They have their old wording again, and this is a known issue instead.
A first report that names nobody needs its window's readings. A listing of all the readings of 900 sources, one in 10 s, owes 2.6 million after eight hours. At one bit each that is 324 KB, and a base takes at most about 48 KB in its minute.
Writing grows with the outage too. In a profile of 288 nodes, a fifth of publishing went on the names' JSON, and a seventh on reading the last report's number. To save both would not double the limit, so that was not built.

## What is left

- A report takes about 0.7 ms to write to both copies. So over some 60,000 windows are late, or 35,000 with hundreds of nodes and alarms: `day-long-outage-is-late`.
- Windows that are not blank take milliseconds each, as before. So are those that a gateway has kept, and all that a base has heard while its disk was full.
- Each round still goes through all the incomplete windows a few times. A restart before they are revised judges them all.
- The emulator could not keep up with 288 nodes on that machine, so their revisions were not seen on the wall clock.
- Sources that stay out of reach do not hold the judging back, or the others' logs could wrap unasked. Their windows [rest](../bugs/lateness/dark-mesh-fills-memory.md).
