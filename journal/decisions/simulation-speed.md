# How long a simulation takes

**Problem.** With the join in the mesh, tarrow took about 1.5 times as long to simulate as at 80551f9, and
scenarios with many faults took up to ten minutes. Most of that was the base, so a live one was at risk too.

**Method.** Sample the stack, take the largest share, and change no behaviour: after each batch of changes
the same seed had to give the same bytes of frames, reports, rows and memory.

| found | share | what was done |
|---|---|---|
| the bands for requests were kept for 64 sets of joins, and wide damage asks for more in turn | 46% of chaos, 59% of scatter | 1,024 are kept, and a shared predicate is tried once: 3% and 2% |
| the garbage collector ran after every 10 simulated seconds | 7% of tarrow | it stays rare for the whole run: 2% |
| a booking was written into a list at every neighbour | 8% of tarrow | once for the speaker and each listener: tarrow's bookings replay in 3.1 s, not 5.5 s |
| placement, compiling and a season's means, in every round | 4% of tarrow | remembered |
| a view was read again on any evidence, and needs were merged one by one | 7% of totals-chaos | only evidence in its span counts, and there is one pass |
| one heap held every alarm, and every battery was read each second | 5% of tarrow | a calendar queue; batteries are read when one could be empty |
| each source tried all 40 predicates on each new value | 4% of tarrow | once for all sources that are alike |

Dropped, for no gain that stood out from the noise: `__slots__` on every class of the node (129 s to 125 s),
transposing the frame log in one pass, and mapping the static predicate over its rows.

**Result.** In seconds. The machine was shared, and the same run of 80551f9 took from 73 to 110, so only
large differences mean anything. Other changes to the engine came in between "before" and "after".

| scenario | before | after |
|---|---|---|
| chaos | 348 | 145 |
| scatter | stopped after 608, under a profiler | 191 |
| totals-chaos | 320, under a profiler | 173 |
| gusty | not timed | 118 |

| tarrow | 80551f9 | before | nearly all of these changes | all, on a later engine |
|---|---|---|---|---|
| side by side | 85 | 125 | 102 | 139, under a profiler |
| side by side | 110 | 164 | 128 | 144 |
| in turn | 75 and 89 | | | 132 and 128 |

**Tarrow is still slower than at 80551f9**, by 1.3 to 1.8 times at the last measurement. Why the last column is
slower than the one before is not known: its profile has the same shape, with every part slower.

The profile is now flat, and no function has more than 4%. Trivial functions cost microseconds, which suggests
that the time goes on cache misses, as each event wakes another of 900 nodes. So what is left to gain lies in
fewer events, which is a change of behaviour. Broadcasts are heard 750,000 times, against 195,000 at 80551f9,
all in the first 500 s, while the other frames are as many as before. The planner takes 14%, two thirds of it in
the adjustment after each round.
