# A verifier that shares nothing with the engine

This is the first verifier, for listings of pairs. [verifying-any-query.md](verifying-any-query.md) extends it.

**The problem.** The swarm is worth only as much as its checker, and a checker that is too lenient
looks exactly like a correct engine.

**Choices.**
- The truth is the query's own SQL in DuckDB. Only the window clause and `ST_DWithin` are translated.
  Using the engine's compiler would have been less code, and blind to its mistakes.
- Rows are compared as counts of each distinct row. Matching rows by their readings' `(node, ts)` is
  simpler, but cannot judge a query that does not select them.
- Frames are encrypted, so "over the air" is checked with vector clocks over who heard whom. That is
  the most that any protocol could know, so it stays valid when the protocol changes.

**How we know that it is strict.** Its tests spoil a hand-written run one way at a time. We also made
one random change to each of many real swarm runs (a fault moved or removed, a report delayed or
dropped, a name, row or frame added or taken out), and compared its verdicts with those of an
independently written referee of the same promises.

| doctored runs | both object | neither | only ours | only the referee |
|---|---|---|---|---|
| 383, first version | 210 | 167 | 3 | 3 |
| 752, those 383 among them, after the fixes | 422 | 312 | 18 | 0 |

The three misses were two missing checks. A report could be dated after the run's end. And word from
one node of a pair was accepted even where rows were delivered, which takes word from both. Of the 18,
14 are readings taken and not saved, and 4 are claims made without word.

On a 900-node run with faults (466,502 frames, 4,726 windows) both found the same number of late
namings, 63, and the same 122 days and 503.9 J.

**What it cannot see.** A node's memory figure is self-reported. With `battery_j` in `nodes.csv` our
days differ from the referee's, which came out as if all batteries were equal.
