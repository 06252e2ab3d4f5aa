# The caches of `Fragments` are charged to no pool, and that is no bug

**How it showed.** By reading: a node's plan remembers partners, the predicates that a reading passed, and the latest
operand of each source, and none of it counts toward its RAM.

**Found by.** The author, by reading.

**Cause.** All of it is a pure function of the plan on flash and of tuples that are charged. It only spares the emulator
the time of working it out again, and a port to a real node would leave it out.

**Fix.** None is needed. A test now empties every one of them after every event, and demands the same frames.

**Test.**
`tests/stories/test_remembering.py::test_nodes_that_forget_after_every_event_what_they_worked_out_send_the_same_frames`

**Cost.** None.

**Independent check.** By reading, each memo depends only on the plan and its arguments, and an operand is reused only for equal readings of the same round. The test empties every memo, and passes.
