# Reading the past while the base runs

*Partly replaced: since [dead-nodes](dead-nodes.md), only the last hour's windows are read back.*

**The problem.** Every drill of the standby had a store under an hour old, and a takeover took 0.6 s. But a base that starts reads every report that a log could still bear on, which is 4.7 days of them,
and all the evidence since its oldest incomplete window. One dead gauge makes that days too. A takeover and a change of the fleet do the same, and neither is excused a deadline.

It was measured on 900 nodes and 40 queries, with 12 gauges dead. Ten minutes of a storm were repeated for four days, evidence included, which left 282,728 windows open. Times are of the processor, on a busy machine, from one run each.

| option | until new windows are served | |
|---|---|---|
| read it all first, as before | 90 s | |
| put the old windows on the shelf at a start | | a shelved window does not age, so its partners' logs could wrap unasked. Not built |
| a standby keeps the evidence in memory | | it helps neither a start nor a change of the fleet. Not built |
| **read the last 20 minutes, and the rest in pieces** | 0.2 to 0.3 s | 136 s in all. The longest piece took 3.2 s, in the collector of garbage |
| **and hide what has been read from that collector meanwhile** | the same | 119 s, and 0.37 s. One collection of 3.5 s follows |

The pieces go backwards, so two lists that had only ever grown at their ends now take an insertion without going through the rest. While they come, no evidence and no report is let go, and the shelf rests.
The old scan proved at its end that damage had hidden no report. A page proves that by itself, since each report names the one before.

Only a deployment does this. A run's clock waits for its base, and saved trials keep their frames. The stories of restarts, water days and replaced gauges also held with it forced on, at one piece in each step.

## What is left

- Each window that comes back is judged again, 400 in 0.8 s. So with that store, steps would be slow for about a quarter of an hour. That is projected: no drill has had such a store.
- A window that ends meanwhile waits for its own evidence, which is `takeover-before-a-long-window`. At first that was read at once, and all queries waited. It is now read for a second in each step, and only that query waits.
  To spare it too, a standby would have to keep the evidence in memory. The panes of a total of over a day are [read in pieces too](../bugs/lateness/long-total-holds-up-a-takeover.md).
  To convert only the batches in which a pane is due (`57086cb2`) took an hour of 120 nodes from 82 to 51 ms, in four alternate runs each. A week of 900 would still be projected at over 80 s, so it was not kept.
  Nor can the window be reported from the part that has been read: a batch may vouch for readings that have not. That leaves a report with no rows which names every source, and breaks the same promise.

## Old versions of tables

The large drill's gaps grew from 7 s to 11 s as it went on. Its clients had by then loaded 1,880 versions of three tables, and each load built the deployment once for every earlier version: 0.85 s on the loop. It is now built once, and a load takes 0.02 s, or 0.33 s if it is the process's first.
