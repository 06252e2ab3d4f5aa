# The fleet has versions, and a query is bound to one

**Problem.** Nodes come, go and move during a season. Every array at the base is indexed by station, the store holds those indices, and each node's plan lists
every source. A window must keep its fleet through revisions that come hours later, and the mesh joins some windows itself.

| option | |
|---|---|
| a fleet that changes in place, under running parts | some twenty parts would have to grow their arrays, and an open window would change its meaning |
| each window picks its fleet, and the mesh runs only the newest | no batch could vouch for a window of the old fleet. After each change, a day-long sliding query would ask every source for everything for a day |
| **a copy of each query for each version, as for lookup tables** | both run in the mesh, with their own evidence. The proof and the nodes' join are untouched |

The base makes the change in one commit, and then builds its parts again from the store, as after a crash. Only the radio and the plans that it can read are carried
over. So the path that a change takes is the one that every restart tests.

**Three ways to a wrong answer,** each found by reading:

- The mesh names a group of a total by its first source. If that one had retired, the base found no row for it in `nodes`, and lost the group. Being in service is now part of the key.
- An old query that is planned again beside newer stations could come out with other blocks than those that its stored evidence is about. To it, later stations are blank. This alone has no test.
- A restarted base takes the mesh's batches for any fragment that it recognises. A fragment with no static column is the same before and after a node is added, but its pairs are not.

**What failed: sending the plan afresh.** At first a move or a new node reordered the directory, so the whole plan was sent again. On `tarrow` (900 nodes, 40 queries, seed 1) that filled the
air for nine minutes, and after one new node 12 windows named sources that were within reach. The directory now only grows at its ends, and three kinds of record say what differs.

| on `tarrow` | bytes to spread, at first | radio J | bytes now | radio J |
|---|---|---|---|---|
| a new battery: only the restart | 0 | 15 | 0 | 15 |
| a move | 8,889 | 1,450 | 134 | 53 |
| the first retirement, which makes every predicate test a new column | 1,716 | 233 | 1,716 | 233 |
| a later one | | | 185 | 57 |
| the first new node | all | 1,800 | 1,890 | |
| a later one, or a replacement | | | 416 to 513 | |
| a first and a second new node with empty columns | | | 2,610 and 1,105 | 349 and 164 |

The dry mesh uses 0.8 J a minute. With eight changes in two hours, some in a storm, all 8,421 windows were complete at their first report, and the slowest took 14.7 s against 11.6 s. The
run's radio energy rose from 187 J to 885 J, which is 0.8 J for each node, of 21,600. Each change stopped the base for about 5 s, nearly all of it in planning 120 statements.

In 18 more runs of six scenarios, five of them with crashes, partitions or a base that loses its store, three to eight changes were made at random moments. The verifier found every promise kept.

**Left.** The plan still grows with each change, and when it fills the 32 KB of flash it is sent afresh: after some fifty changes, with 40 queries. The base takes no thought for the weather in
choosing that moment. The swarm draws no changes to the fleet.
