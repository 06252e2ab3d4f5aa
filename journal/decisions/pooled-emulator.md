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

**Lag** is written once a second, with where the real time went. The drill counts the late reports for which the base was down, and those for which the emulator was over 2 s behind.

## Measured

A mesh of 60 nodes and three gateways that was formed for 100 s, and played from the copy, kept every promise by `meshjoin verify` and by the referee.

Shire, 3,000 nodes, was formed for 300 s, and played from the copy with two workers, at a load of 50. Its warm-up was cut to 540 s, and its windows to two dry minutes. The boot put the emulator 12 s behind for a minute.
All 237 windows were then complete and on time. But the referee projected a life of 90 days from those two minutes, which breaks the budget. Whether the boot had left a worse tree was not looked into, so take no figure of energy from a formed mesh.

Province-damage, 10,000 nodes, with three compiled workers, one run. [The base's side](../checks/province-on-the-wall-clock.md) has the method. The four processes took 2.3 GB, and 0.9 cores on average.

| | load on 32 cores | lag, s: median, most | of 30 s: in the medium | waiting for the workers | idle |
|---|---|---|---|---|---|
| the first plan spreads | about 35 | up to 48 | 30 | 20 | 0 |
| calm | 27 | 0.0, 1.4 | 3.2 | 3.1 | 24 |
| a valley cut off | 35 | 0.0, 4.3 | 4.8 | 6.2 | 19 |
| half the gateways out | 44 | 0.1, 7.3 | 9.0 | 11 | 10 |
| and 500 nodes destroyed | 56 | 11, 29 | 14 | 14 | 2.5 |

**It does not yet keep up with wide damage,** so that part of the run cannot convict the base by the wall clock alone. The prototype fell 44 s behind there, at a load of 40.

**Wrong guess.** That the workers would take the nodes' half off the critical path. The medium and the workers mostly take turns, so a slice costs the medium's time and then the slowest worker's. And each of its 600 slices a round
needs every process to get a core: in one minute at a load of 68, each waited for a core for 10 or 11 s, and ran for 11 to 16. An idle machine, and more workers, were not tried.

## What is left

- Slices of half a hop would let the medium run the next while the workers run the last. The workers would have to order their own timers, which only `simulate` needs the first process to do.
- While the first plan spreads, the medium alone needs all of a core. Only a medium for each region would help there. A formed mesh skips that time, but has been tried only up to 3,000 nodes, whose boot was a small flood itself.
