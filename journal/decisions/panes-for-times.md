# Panes in place of times, and ends in place of bags

**The problem.** After [the brakes](congestion.md), nine tenths of the late window ends were in trials whose plain wave nearly filled the channel: 3 to 4.8 KB in 20 s.
Their plans sent nearly every reading to the base, for a median, for totals with a bag that no small node holds, or for a hopping total with one reading in a pane. None of those queries reads a time.

**Method.** A hard seed's map and queries, with no faults, for ten minutes after a warm-up of five. *A round* is the median of the payload that was sent to the base in one, each frame once.
The batches of three rounds in seven were also packed again in full, without one part at a time. Such runs are not chaotic, and take a minute or two. Each figure is one run.

## The roofline

In 9710018 a round has 1,890 readings, and they took 13.8 bits each. Jitter of 300 ms either way is 9.2 bits that no coder removes. So the times were 70% of the wave, and not the half that was thought.
What is left is about four bits a reading: its noise, and whether a sample was skipped. That is the floor of any plan that brings readings home, about **1 KB in 20 s for 900 sources, whatever the queries**.
It is also a ceiling for the planner: work in the mesh that would cost more is not worth doing.

## What each change gains

| seed | RAM | a round, before | with panes | and the new price | the hottest radio, before and after |
|---|---|---|---|---|---|
| 9710018 | 32 KiB | 3,260 B | **1,043** | | 1.67, 0.61 mW |
| 9730374 | 8 | 2,006 | **703** | | 1.59, 0.82 |
| 9730432 | 8 | 4,418 | **1,886** | | 2.98, 1.45 |
| 9730324 | 8 | 7,117 | 5,631 | **1,961** | 6.69, 1.62 |

- **Panes** are the gain. With 8 KiB of RAM links cannot remember their sources, so a tuple costs what it does in full, 6 to 9 bits a reading.
- **The price.** The planner charged three bits for every time. It now charges 0.6 where no query on the table needs any. That moved joins to the base in 3 of 42 seeds.
  In 9730324 the digests and totals of one join had outgrown every relay, and came as 40 batches. The planner still cannot see that: it took the right plan for another reason.
- **Admission** prices a pane at two bits of energy, where a time takes seven. For air it still prices the time: the lower price let in what its tests of that margin refuse. It forecasts 89 days for 9710018, and not 60. For 9730374, whose joins moved to the base, it forecasts 76 and not 87, and at the old price 53.
- **Ends.** `max(a.mm)` under `a.mm > 15.5 OR b.saturation > 98` needed a bag of five minutes from every source, only because a total counts its matches. 2 of the 42 seeds have such a join, and one of them gains.

## The design

| choice | taken | not taken |
|---|---|---|
| who decides | the source, for each tuple. The plan only gives a table panes, and names the fragments that need times | the planner, for a table. It cannot know that a clock jitters, and once times stopped coming it could never learn otherwise. One listing would also have kept every source's times |
| sensors on the beat | keep their times, which cost next to nothing. So their exports, and what alarms have at hand, stay as they were | panes for all. That would spare 13 bits in each tuple that is sent in full |
| where the base keeps them | with the round, under the blocks that it vouches for, as it keeps peaks. They stand in for the ledger span by span | in the ledger, with made-up times. Exports, questions, alarms and listings all read that, and one of them would have shown such a time |
| rounds that overlap as their length changes | panes divide a sixth of the deadline, so any two rounds meet at a pane's edge | to trust one of the two. Whichever is chosen by its time, a late batch would take back a proof |
| a subtotal that ends inside a round, at a hole that the log got later | the round no longer vouches for that source | to drop the subtotal, which would be asked for again and again |
| the number of matches beside minima and maxima | is still sent, though it is then too high and nothing reads it | a flag in the plan. It would spare about a byte for each group |

One class now does what three functions did for flags and for totals in the mesh, and it keeps the readings in arrays.

**Wrong guesses.** The first version gave panes to any table that a timeless block read. That changed the plans of 30 of the 51 large saved trials, and of `tarrow-ragged`, for no gain: their listings pass the same readings, and
relays could no longer [leave out the times of held tuples](untimed.md). Now a table whose tuples a listing joins has no panes. The first measurements cut the trials short, which drew other windows for their queries.

**A wrong answer, never released.** The base's join of digests as arrays was written at the same time, and found matches at the means, which an end does not give. Each change was right alone. Together they lost rows, until `4a8744bc`.

## The base or the mesh

With times gone, the base is a closer match for digests than it was. These runs forced every join to the base.

| seed | a round, in the mesh | at the base | the hottest radio, in the mesh | at the base |
|---|---|---|---|---|
| 9730058 | 1,177 B | 1,603 | 1.56 mW | 1.35 |
| 9730132 | 482 | 710 | 0.52 | 0.35 |
| 9710306 | 180 | 733 | 0.36 | 0.25 |
| 9710196 | 1,063 | 1,541 | 1.87 | 3.39 |

The planner goes by the bits into the base, and is right about those. But in three of four the hottest radio spent less with the joins at the base. All four have bags, which load relays further out.
Ten minutes are too few to settle a tree, so the prices were left alone.

## Under damage

Each seed ran once, without its rehearsed fault, under the verifier, at `3ef1e398` and with these changes alone. The eight are the first even hard seeds from 9750001, and none was looked at before the design was fixed.

| seed | a listing with times | window ends | late, before and after | bytes a second into the base | all radios, J |
|---|---|---|---|---|---|
| 9750004 | yes | 17 | 0, **1** | 58, 61 | 472, 409 |
| 9750028 | | 87 | 7, 0 | 256, 131 | 1,053, 674 |
| 9750032 | yes | 82 | 0, **1** | 90, 90 | 244, 243 |
| 9750034 | | 70 | 0, 0 | 139, 139 | 364, 364 |
| 9750038 | | 31 | 0, 0 | 73, 38 | 370, 322 |
| 9750060 | yes | 103 | 0, 0 | 82, 44 | 692, 630 |
| 9750066 | yes | 54 | 4, 2 | 70, 69 | 469, 470 |
| 9750080 | yes | 75 | 40, 34 | 213, 211 | 1,269, **1,416** |
| all | | 519 | 51, 38 | | 4,933, 4,528 |

**That is far from the aim of 1%, and four trials are late where three were.** The load halved in three trials, and none of those is late. In the other five it is as it was, and so is their lateness, within the scatter. The two new late ends were not traced.
Every trial that is still late has a listing in hopping windows, whose times are in its rows. 9750080 also has revisions after 600 s, in both versions. 9750096 had no late end of 40, but its old version did not finish in time. Neither version of 9750088 finished.

The three trials that [no brake could help](congestion.md) were run only in the new version. They had been seen, and chose the design.

| seed | late ends, as recorded there | now | a round under damage, now | in calm |
|---|---|---|---|---|
| 9730374 | 38 | **0** of 50 | 3.5 KB | 0.7 KB, before its joins moved to the base |
| 9730432 | 41 | **0** of 85 | 2.2 | 1.9 |
| 9730324 | 111 | **69** of 124 | 4.4 | 2.0 |

So in 9730324 the wave is now under half of what reaches the base. The rest was not decoded.

The plans of `rolling`, `flags-sliding`, `heavy` and `tarrow-ragged` are the same as before, at every point of their schedules, so their days were not measured again.
Of 45 small trials with ragged sensors or odd inputs, none had a wrong answer or a late window. One had a listing refused for the base's memory, and was not run at `3ef1e398`.

## What it costs

- An export shows such readings as `unknown`. A question about the past, and an alarm's all-clear, fetch them from the logs.
- They serve only the blocks that they came for, and those blocks' later texts. A source that is cut off just as its join moves into the mesh loses the rounds before, which the ledger used to hold.
- A join of only minima and maxima under a joint condition is another block than it was. After an upgrade its open windows are asked for again, and the slices of a source that is then out of reach are not used.

## What is left

| | |
|---|---|
| **Listings in hopping windows** | a third of the rolling trials have one. With no own predicate every reading keeps its time, even if few match. To fetch times on a match costs a request for each source, in the storm |
| **Hopping totals of one table** | go to the base as readings if a pane has under eight, in 9 of the 42 seeds. As a rolling block they would take a row for each group, but a source that is cut off would lose its whole window |
| **Answers** | still carry times, for any query |
| **Admission** | can refuse for air, or for energy, a join that has moved to the base and that it would have admitted in the mesh. No such case was seen |
| **Heavy rounds** | were not moved apart. Windows of all queries end on one grid, so to hold one's digests back would spend the very slack that is wanted. A join at the base has no heavy round |
