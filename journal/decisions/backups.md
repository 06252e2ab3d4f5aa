# A base that loses its disk

> Partly replaced: the backups stand, but slots and watches went with the first engine. A batch now names its query plan by [a checksum](dissemination.md).

**The problem.** The emulator treated a `wipe` or a `rollback` of the base as a crash, and so hid two faults in the
engine. An empty base numbered the slots anew while sleeping nodes kept theirs: on `creek-empty-disk`, seed 1, it
published 487 false rows. An old store believed in bands that the sources had since given up, and called windows
complete that lacked rows.

**Going back exactly 600 s, without warning.** A rollback can be injected live, so every run has to keep history.

| option | why not |
|---|---|
| a copy every minute | the checks allow 2 s around a fault's edges. An older copy makes reports late, and a newer one keeps reports from a time when the base counts as down |
| a copy every second | the cost grows with the store: up to 1.7 MB, 8,220 times, on `tarrow` |
| an open read transaction for each second | SQLite could then never restart its write-ahead log |
| undo triggers | they would have to live in the base's own schema |
| **a copy whenever the write-ahead log restarts, and its new bytes each second** | chosen. It knows nothing of the schema, and SQLite itself does the recovery |

It takes 0.09 s of `creek`'s 5.2 s, and 0.9 s of `tarrow`'s 96 s. A full copy is still made for each 4 MB that is
written, so a store of gigabytes would need more thought.

A rollback may now be of any length. Flash and store keep 600 s of history, or as much as the scenario's longest rollback
needs. Keeping all of it would make the emulator's memory grow with the run, so a longer rollback cannot be injected live.

**The mend in the first engine** (commit `0e50979`). Nothing in a store can prove that it is up to date, so the base has to decide when to doubt it.

| when to doubt the store | result |
|---|---|
| never | 11 of 30 seeds of `creek-empty-disk` publish false rows |
| at every start (commit `f1e7510`) | right, but it changes the frames of every run, and saved fault trials became late ([redesign.md](../superseded/redesign.md)) |
| when its last report is old | it misfires after plain crashes |
| **when its heartbeat is missing, or at least 300 s old** | chosen. A base that is not in doubt sends exactly what it sent before |

The base writes the heartbeat at its first step and every 30 s. A missing one is no reason for doubt while the mesh is
too new to have had any orders. The doubt is saved for good, since a sleeping node can keep an old order for any time.
With a doubted store:

- If there is no plan, slots are numbered from the map alone, plus the number of nodes. Those of the first life are then
  unknown and are dropped, and every later life gives the same ones.
- A node's place and slot go with every request to it, until it has been seen to use that slot.
- The stored watches are discarded. Serials of watches, cells and duties start from the time of the boot, so none is ever used twice.
- "All within my band" counts only once the source has confirmed a watch of this life.

Sending every watch again at once was tried first. Those orders ran into damage that the base had not yet heard of,
and it named sources that a rally was about to fetch. Now a source gets its watch when it is next heard from.

The referee finds every promise kept on `creek-empty-disk` and `creek-old-disk`, seeds 1 to 20.

**What was left.** To that engine, a backup under 300 s old looked like a crash. The second engine doubts every store, so it has no such
limit, and the same 40 runs hold on it.

**Retries that were counted as rejected frames.** Commit `1da3098` stopped counting them, but so made them a sign of life to the base, and three
saved trials became late. They now have a counter of their own: they are neither rejected nor a sign of life.

**Repeating the end of a query.** The emulator repeated a replacement as a drop of the name and a new submission. An old store may already hold the later text, which the drop then ended too: an independent
check lost a pause, a replacement and an owed window in that way. Leaving out the drop before a pause mended only the first. Now each repeated end names its own text, by its SQL and the time of its submission.
