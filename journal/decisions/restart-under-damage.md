# A restart under wide damage

**Problem.** At 10,000 nodes every late report [on the wall clock](../checks/province-on-the-wall-clock.md) came after the base's restart. On [the tape](window-states.md) that start took 25 processor seconds,
and the three rounds after it 175. There were 2,271 incomplete windows.

| change | why |
|---|---|
| records of evidence are read by their shape, and share their lists of blocks. No garbage is collected meanwhile | half of a record is those lists, and each was made over, value by value |
| windows at rest are indexed by station | each question went through all their sets, and a base that has just started takes all the dead for living |
| a window whose named sources have been silent since it began is *dormant* (`base/results/dormant.py`) | no row can have come since its report |

A dormant window is judged when a source that it names says anything of its time or later, or when it ages or is due for the shelf. Its sources are asked for one millisecond, as the shelf's are.
That costs a source that returns one more round trip, and changes frames. So it is done only where the windows times the stations are over five million, which a mesh of 900 with 40 queries does not reach.
With that limit at 0, 14 seeds of the swarm kept every promise. Only three of them had dormant windows, 124 in all.

## Measured

Processor seconds, on the tape, from the store that the base left at second 2,005. One run each, at a load of 30 to 60. Repair is that of `3ef1e398`, and the planner runs on the loop.

| | the start | the three rounds after it |
|---|---|---|
| `3ef1e398` | not timed | 175 |
| with [kept views](window-states.md) | 25.2 | 113 for the first two |
| and the first two changes | 17.7 | 133, or 97 for the first two. Frames and reports are the same |
| and dormant windows | 17.1 | 122, or 89 |

Of a start, reading the evidence fell from 15 s to 7. Planning the texts is another 7, which a deployment is spared by its kept plans, and checking the store is 4. So the target of 10 s is not met.

The last row is only a guide: its frames differ, and the tape still answers the old ones. That restart comes six minutes after the destruction, so the longer windows all have some word of the dead, and are judged.
Later restarts should gain more, which was not measured.

**What is not said meanwhile.** To judge again had published 63 revisions in the first 45 s that dormant windows do not. None had a new row. In 61 a summary named one more source that was cut off. Two windows became complete with no word from the
source that they named. A base that had not stopped would have published none of them either.

**What is left** of those three rounds: judging 26 s, routes 12, the planner 12, and 11 for the bands that requests carry. A band is searched for anew for each set of joins in which some source is lacking.
