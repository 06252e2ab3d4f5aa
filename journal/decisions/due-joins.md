# Joins that outlast a round

**Problem.** Rounds became half the deadline, and the mesh joined only windows that divide the round. So every
one-minute flag or sum became raw readings from 700 sources, and the first battery lasted 304 days.

**Options.** Relays could keep their partial joins from one round to the next. Then a new parent, a reboot or a lost
wave in the first round would spoil the second, and evidence would have to say which rounds each partial join covers.
We chose the other way: a join is *due* in the round in which its window ends, and the sources read the whole window from
their logs. Faults stay as simple as they were, and a window need not even end with a round.

| days, seed 1 | joined at the base | joined when due |
|---|---|---|
| `flags`, with one-minute windows | 304 | 504 |
| `totals`, with one-minute windows | 304 | 418 |
| `tarrow`, where 8 of 40 listings have them (seeds 1 and 2) | 556, 553 | 545, 551 |

`tarrow` loses about 1%: its one-minute listings are rare, and their tuples are held for partners that are far away. Choosing
each block's place by its cost would win that back.

**One tuple for all joins.** It goes back to the start of the earliest due window over its table. A span for each source
would spare those that pass no long join, but on `tarrow` that is 3 KB of 525 KB of series. An anchored series leaves out what
crossed the link in the round before. Peaks are now taken by pane, so windows of different sizes can share them.

**What it still costs.** With only one-minute joins, nothing is held in the first round, so the second has no anchor. That is
why those last 504 and 418 days, where 30-second joins last 576 and 526. A tuple that is coded against the window before
would mend it, but needs a context that outlives a round.

**Followers in the tree.** The tree was laid while the probes slept, and counted each as a fifth of a speaker, so relays
got many children. Counting them and their tuples whole took `flags` from 536 days to 576, 597 and 600 on three seeds, and `totals`
from 520 to 526, 551 and 520. Counting only the speakers gave about ten days more, but in a small mesh it sent partners up different branches.
For listings it gains no days, and took the radio energy of `dry` from 51 J to 87 J. So only flags and totals do it.

**A lost round.** A series that continued a lost round was thrown away, and so was every later one until an answer
happened to close the gap. It is now kept, at most 64 for a source, and read when its anchor comes. They are not saved: after a restart
the logs are asked, which is always right.

**What did not help.** The predictor uses a trend only after four values, and a round now has three. Twelve other rules for
three values each saved at most 1.2 bits of 9 for one table in one kind of weather, and lost bits elsewhere.
