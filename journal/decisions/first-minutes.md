# The first five minutes

**Problem.** On two busy cores, `make run` took 165 to over 200 s to its first result. It then made up the lost time by playing
all its results in 20 s, and closed the console.

**Where the time went.** With 900 nodes, forming the mesh and spreading the plan take 730,000 deliveries of a frame. Those cost
185 core-seconds in the nodes and 60 in the medium. A simulation does the same in 20 s, because its nodes share one decoded plan
and one decryption of each broadcast. No one part dominates. Loading the plan is the largest.

| tried, on two shared cores | seconds until the mesh has formed |
|---|---|
| nothing | 140 |
| fewer repeated datagrams, and batch scheduling for nodes | 143 |
| waking a process only when its answer is nearly due | 135 |
| the same, with broadcasts up to 300 ms late, which changes what the mesh does | 108 |
| **400 nodes** | 55 |

**Chosen.** `make run` takes 200 nodes for each core, up to the basin's 900. The emulator is as it was. On two cores the first
result shows after about 65 s.

**Pace.** Time that is lost in the warm-up is made up at once, as nobody is watching. After it, the clock runs at most a quarter
faster than it was asked to, apart from a rush of two real seconds after a stall. The demo's minutes then come 6 s apart.

**After the run.** With `--keep-serving`, the nodes are stopped and the run folder is written, but the base's process stays. Its clock
stands at the end, so it publishes nothing more, and the API refuses every change. So the folder stays true.
