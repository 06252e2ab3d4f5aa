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
