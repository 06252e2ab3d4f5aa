# Dating a life that never learnt the time

**The problem.** Readings that were synced to flash [were lost](../bugs/store/undated-life-is-overwritten.md) if their node lost power again before it had the time. Such a life lies between two dated records, and its ticks give its length.
So only the *slack* is unknown: how the rest of the span was shared among the outages. The hard part is that a rollback leaves the same flash as a crash.

| history | what a plain guess does |
|---|---|
| the life got the time, the base fetched its readings, and the flash went back to when they were undated | gives them second stamps, so they count twice |
| the first outage was a rollback that took readings which nobody had heard | if put early, the life vouches for their span: a false `complete` |
| the last outage was | the same, if put late |

## Options

Only the last was built. The others fell to the table above, on paper.

| option | why not |
|---|---|
| The node dates such lives by itself | Counts twice in the first history. No rule on the node can help, since it sees the same flash |
| It notes each dating in its vault, which a rollback spares | The fault model grants only that keys survive. It would evade the fault, and leave the other two histories |
| It dates them, and the base drops what it has had | Subtotals and digests add readings up in the mesh, where the base cannot take them out |
| It offers them only as raw readings, beside a hole | Long totals and rolling joins would never count them, and questions and the archive would each need a second path |
| Squeeze all the readings into the time that is surely the life's | Inflates rates without bound as the slack nears the life's length. A shower would pass for a cloudburst |
| **Ask the base, then date in the middle, and vouch only for what is sure** | Chosen. Once dated they are ordinary records, so every kind of query, question and archive gets them |

## How it works

1. Until it has a verdict, the node sends `Undated` wherever it would have stated that hole, since a hole is final. It also holds back the digests that it is asked for.
2. The base looks through its stored evidence for any word of the node in the span (`base/evidence/verdicts`). The store, and not memory, so that a restart, a takeover and a long absence change nothing. With evidence that `keep_days` has removed, it refuses.
3. The verdict rides on the next request. The base still lacks the span, so that comes by itself, and nothing new is retried. It names the span's end, so a stale one dates no other.
4. The node puts the lives in the middle of the slack (`node/undated`). Time that lies within a life wherever the slack was is vouched for. Any other record stands apart, as a stretch of one millisecond between holes. That answer is true in all three histories.

With two reboots of two seconds, 60 of 60 readings are joined, and three windows of 30 s name the gauge. After an outage that is longer than the life, all are joined and no window there is complete.

Both guards were taken out, to see that they are needed. With a base that always agrees, the first history gave each reading twice. With no record standing apart, the other two gave `complete` windows that lacked saved readings.

## The emulator and `verify`

The true time of an undated reading used to die with its node's process. It is now kept beside the flash, in `NODE.undated`, where no program looks. If a reading is stamped twice, because a rollback took a dating that nobody had heard, the last stamp holds.

Two rules of the run's contract are outdated: that a stamp is out by at most 1 s and 2.5 × `drift_ppm` of the run's length, and that a life which was never in reach is wholly a hole. A checker that keeps the first will blame such a run.
`verify` now allows a reading of such a life, if its doubt is stated, the length of the outages around it and a period for each. Every other reading keeps the old bound. Holes may be named in that span, as before, but its dated readings are now owed.
Stamps must rise among all readings that no rollback took, and among all that were dated in their own life.

## What is left

- A word from before a rollback may still be held by a paused relay when the verdict is reached. If it is the only word of that life, the verdict is wrong. A subtotal in it can then count a reading under its first stamp.
- A rolling join's live digest is not held back. One that goes between the node's return and the verdict keeps the span as a stated gap.
- A wrong guess: `verify` first judged each log only as it stood at the end. Three of 24 drawn runs then blamed stamps that a later rollback had taken. Three of the next 49 showed that a rollback can undo another, and so put a life back.
  It now judges the log before each rollback too, with the faults that were undone left out. The nodes' own doubts held in all of those runs.
