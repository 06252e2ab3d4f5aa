# The states of a round at a node

**Problem.** `node/collection.py` had 406 lines and one class. Its state was spread over a batch, a kept wave,
that wave's frames and a flag of doubt, and a reader had to work out which of their combinations could occur.

**Choice.** Five can, and `node/round.py` has them in one table. Leaving a state gives its RAM back, in one place.
Whether a wave goes once or with acknowledgements, and what a poll is answered with, are read from the state.

The enrolment is not in the table. A node may be enrolled or not in any of the five states, so one table for both
would have ten states and say no more. It has a module of its own, as have the notes and the writing of waves.

**Nothing on the air changed.** The saved trials depend on the time of every frame. So `frames.parquet`,
`memory.csv` and `reports.parquet` were compared before and after, on the 73 small saved trials, `creek-chaos` and
`creek-gaps`. They were the same, byte for byte.
