# A series code that is fitted to each table

**Problem.** The [series code](coding.md) chose its predictor and its Rice order afresh for each series, which paid for six readings. Since [the round is 30 s](fixed-round.md) it gets three, and
saying how they are coded took up to a third of the bits. On `front`, where most sources send in every round, waves are 86% of the hottest node's radio energy.

**Decision.** The query plan fixes one predictor and one Rice order for each column (`wire/fitted.py`). A series that continues the round before, with a reading in each period, then has no heading at all. Any other
series escapes to the general code for four bits, so a poor fit costs little and no reading is ever lost. Clocks that jitter get a Rice order of their own for the times.

The base fits the code to readings that it has received (`planner/coding.py`). Before the first plan it has none, and a past season may mislead or be absent. So a few sources add their latest six readings to their hello.
A new code is a new version of the plan, so it is fitted again only when the queries change anyway.

| bits for three readings | general code | fitted |
|---|---|---|
| `tarrow`, rain | 9.1 | 6.0 |
| `tarrow`, soil | 14.0 | 11.2 |
| `patchy`, where a third of the clocks jitter: rain | 25 | 16 |
| `patchy`, soil | 30 | 21.5 |
| a noisy probe | 23 | 17 |

| days, seed 1 | tarrow | front | patchy | crosscheck-sliding |
|---|---|---|---|---|
| general code | 552 | 337 | 448 | 514 |
| fitted | 570 | 366 | 486 | 526 |

**Why `tarrow` stays short of 590 days.** From the hottest nodes of `tarrow` and `front`, a frame costs about 0.40 mJ and a byte 0.019 mJ. On `tarrow` a round takes 3.3 mJ: 1.3 for the frames of waves, 1.1 for their bytes, 0.5 for orders and
replies, and 0.3 for NACKs. Reaching 590 days means saving 0.6. A sixth of the bytes are news of batteries and followers, and most orders send followers to sleep. To halve the one and do away with the other would give about 582 days, by this arithmetic.
We did not build that, nor held tuples that travel as bands. What is left beyond those is the number of nodes that speak.

**What is left.** The code is fitted in whatever weather there is when the plan is made. One that was fitted in a drought escapes more often in a storm.
