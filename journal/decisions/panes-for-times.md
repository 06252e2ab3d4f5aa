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
- **Admission** prices a pane at two bits, where a time takes seven. It forecasts 89 days for 9710018, and not 60. For 9730374, whose joins moved to the base, it forecasts 76 and not 87, and at the old price 53.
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
| **The price of a time that does travel** | is still three bits, where it is 0 on the beat and 10 with jitter. History does not show which |
| **Heavy rounds** | were not moved apart. Windows of all queries end on one grid, so to hold one's digests back would spend the very slack that is wanted. A join at the base has no heavy round |
