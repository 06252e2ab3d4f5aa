# Lapses travel with whatever stands for the readings

**Mostly replaced:** [an all-clear now fetches the readings](measured-all-clear.md). Alarms go by the lapses on the air only in windows of over a day.

**The problem.** A total of a gauge that has stopped looks like that of a dry one. The keeper went by the open `mesh.dead_sensor`, which [comes too late after an outage](../bugs/alarms/sensor-that-dies-unseen-clears-a-flood.md), and [ends with the first new reading](../bugs/alarms/revived-sensor-clears-a-flood.md).

The first guess was that the base already had the evidence, in the blank batches. It has that only for a source that speaks in every round and is heard. A pane's total, a subtotal, a digest and a band all vouch for a span, and say nothing of the minutes that it lacks.

These were weighed on paper. Only the last was built.

| option | |
|---|---|
| go by the whole history of `mesh.dead_sensor` | it is never raised for a sensor that stops and revives within a pane, or while cut off |
| fetch a place's readings before its alarm clears | a week's window cannot be fetched, and a clearing would no longer be committed with its report |
| send a note beside the batch | a full pool drops notes, and a late batch goes on without them. The window would be complete, and pass for quiet |
| send no batch after a lapse, as after a hole | sound, but each lapse would make the base fetch the source's partners too |
| put the lapse into the same message, or end the message's span at it | chosen |

A **lapse** is at least 30 s and three periods with no reading, inside what the log covers.

| evidence | how it shows one |
|---|---|
| a batch | has those of its round, and the longest of each due window, behind an escape that costs no bit otherwise |
| `Digested` | has the longest of each window after its last round |
| `Subtotal` | ends at its stretch's longest, which goes as `Bounded`. If that is lost, the base lacks the span, and asks |
| `Bounded` | ends at each |

The base takes a lapse as a span whose readings it has all of. So the store's format is the same, and restarts, takeovers and new texts need no rule. Thinning keeps lapses. A finding keeps the lapsed nodes, for a rule that is changed after the evidence has gone.

**Which count.** Two skipped samples and some jitter can make a lapse. At the `ragged` preset's 2%, hardly any day's total of 20 gauges would be free of one, by calculation, and an alarm that cannot clear hides the next flood.
So a lapse must also be a twentieth of the window, or else twice the shortest. A lapse can be cut by the edges of rounds, panes and slabs, and a piece that is too short is not told. So only one of four times the shortest is sure to count: two minutes, at a sample every 10 s.

**Cost.** With no lapse, no bit on the air changes. A lapse takes about 5 bytes on each link, and in a rolling join it does so at each hop of the window, until it has passed. An alarm stays open until its window has no lapse.

On 60 `ragged` nodes with seed 5, under `path`, a rolling total and a rolling join of ten minutes lasted 489 days before and after. With 40% of samples skipped, they went from 489 to 479. The 37 saved trials that held, and have lapses, still held.

## Columns

A nullable column lapses in the same way, and also in any round or window in which all its values are NULL. The base takes that as a band whose column holds only NULL, so again no format of the store changes.
A node at first told only of columns that had had a value in its log, [which a wipe undid](../bugs/alarms/wiped-node-hides-a-null-measure.md). It now tells of all that the plan reads.

A column's lapse at first went beside its subtotal, [and could be lost alone](../bugs/alarms/subtotal-arrives-without-its-null.md). Every lapse now goes inside, and no subtotal is cut at one.

## Skips

A total lacks what a skipped sample would have added. These were weighed on paper, and the last was built.

| option | |
|---|---|
| lower the shortest lapse to two periods | every dry skip costs bytes, and a catchment of 20 gauges at 2% hardly ever has a clean window |
| count what is a twentieth of the window | the one cloudburst in an hour is less than that |
| clear only after more than a whole window | every daily alarm clears a day late, with sound sensors too |
| fill the sample in, and answer again | needs a second answer for each window, and readings that the base lacks |
| count a skip only beside a reading that adds | chosen: dry weather costs nothing, and an alarm clears once the rain has left its window |

A skip is the seconds in which a sample was due. Between two readings it takes a gap of a period and a half, and at the edge of what is known, one period.
That edge at first took jitter for skips. With 2.5 s of it on 900 nodes that never skip, their bytes made a window of saved trial 940003 late. So a table that declares a `burst`, as one with jitter must, gets the half period there too, and its next pane tells what that has hidden.
The source tells of each pane's last, since it alone has the readings. Where the base has them, it uses the same function.
The ledger marks the span. It could not do without that: blank rounds show it the dry skips of a slow sensor too.

A skip only keeps an open alarm unknown, and [not for good](../bugs/alarms/short-lapse-clears-a-flood.md#what-is-left).
