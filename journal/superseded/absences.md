# A long crash, or lost flash?

> Replaced: a rollback may be of any length, so no gap that ends in a reboot is guessed at, and the base keeps no record of absences.

**Problem.** A summary must count a node that was only down, and must exclude one that may have lost readings. Both boot with
a hole in the log. Under 600 s it cannot be a rollback. For a longer one the base goes by having seen the node fall silent
when the hole began. It kept that only in memory, so after a restart a node that was switched on late stayed excluded for good.

**Chosen.** Absences are saved once a round. One that has ended is true in any copy of the store. One that is open is carried
over a restart only if it was saved less than 600 s before, since an older store may have forgotten hearing the node. The
log then counts as lost, which errs towards a provisional row. Carrying none would be safer still, but every restart during
a long crash would then break the promise that the node is counted again.

**What nobody can know.** These two end with the same flash at the same moment, and the base hears nothing in either.

| | 200 s to 360 s | the truth of a window at 330 s |
|---|---|---|
| wiped until 300 s, and held by a crash until 360 s | takes no readings | has none of its readings |
| partitioned, and wiped in the last second | saves readings, and loses them | has them |

The second must be excluded, so the first has to be as well. The verifier therefore takes a node's return to be the first
moment at which it runs again, and not the end of the wipe.

The same is true of a crash of 600 s or more, and a partition that ends in a rollback of just that stretch. The promises ask for
opposite answers there, and the base takes it for the crash, which needs one fault and not two that line up.
