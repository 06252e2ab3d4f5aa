# Many nodes to a process, on the wall clock

**The problem.** To show 10,000 nodes against a real base took [10,000 processes and 55 GiB](ten-thousand-processes.md), and a quarter of an hour of forming for each attempt. A study's prototype held them all in one process
of 1.5 GB, but fell 44 s behind, so nobody could say whether a late report was the base's fault.

| option | verdict |
|---|---|
| all nodes in the medium's process | the prototype. One core is too few for a flood |
| a medium for each region, with border frames exchanged every hop | not built. The air is booked in one order, and an acknowledgement follows its frame at once, so frames at a border would collide or have to be modelled apart. It would be a second radio to keep true |
| **the [slices](sliced-simulation.md) of `simulate`, paced by the wall clock** | chosen: one medium, and the nodes' programs in workers. `parallel/slices.py` now serves both drivers, and a test already holds its frames to those of one process |

**Flash stays in memory,** as 10,000 files took 17,700 writes a second while the plan spread. It is written to the usual files when the emulator stops. To map the files instead would survive a kill,
but each boot reads its whole chip, which is 5 GB of page cache. So a killed emulator refuses to carry on, instead of giving every node a rollback that no record has.

**A formed mesh is a stopped one.** Compiled programs cannot be pickled, so RAM cannot be saved. But flash has the plan and the survey, and the store has the queries and the tree. The drill copies both, and moves the copy's
calendar so that the stop has just happened. Every node then boots, which the played scenario has as a crash in the warm-up.

**Lag** is written once a second, with where the real time went. The drill counts the late reports for which the emulator was over 2 s behind.

## Measured

A mesh of 60 nodes and three gateways that was formed for 100 s, and played from the copy, kept every promise by `meshjoin verify` and by the referee.
