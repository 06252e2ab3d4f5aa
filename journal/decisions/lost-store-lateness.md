# Why windows are late after a lost store

**The problem.** Two of twelve unseen hard trials, 9810026 and 9810040, had [all of their late window ends](census.md#on-unseen-seeds). In both the base had lost its store.
The guess was that the tree waits for the hellos, which wait behind rounds that have no tree. So a first tree should be laid sooner.

**That was at most half of it.** A guessed tree was built in two ways, and neither is kept. Two smaller changes are. **Neither seed is cured.**

## Method

A whole hard trial took over 17 minutes of processor time, so most runs are *drills*: a seed's map and queries, a warm-up of 300 s, and 900 s in all.

| drill | faults |
|---|---|
| A | The base is wiped, and is cut off until 80 s after its return. 300 scattered nodes crash for 75 s meanwhile, so they have no parent |
| C | The base is wiped. 200 scattered nodes crash for 110 s, and return 90 s after it |
| D | No wipe. A district of 170 is cut off for 100 s, and later 150 scattered nodes crash for 80 s |

The map of 9810040 (**40**) has patchy links, and a listing whose wave nearly fills the channel. That of 9810026 (**26**) has bursts of a second.
A *replay* is the seed's own scenario, without the faults that had ended before its last wipe.
Every 20 s we logged the hellos that had come, the nodes with no parent, the plan that each held, and the sources whose batches the base had read.

Each figure is one run, and **runs are chaotic**: two versions that differ in one rule gave 1 and 15 on C40. The drills also chose the design.

## What the traces showed

1. **The plan came late.** A wiped base reads no batch until it has fetched the mesh's plan, of some 80 chunks. Its neighbour handed the radio three at a time, and each lot waited 2 to 3 s behind the very batches that the base could not read. In C40 the base had its plan after 135 s.
2. **A base that was cut off wrote a plan afresh.** That differs from the mesh's once any query has been added or dropped. In A26 it took four minutes to spread, and for over two the base read no batch at all.
3. **Nodes without parents cost less than was thought.** In C26, 200 of them came by detours for 150 s with no late end. All 13 late ends came after the whole tree had been sent.
4. **But 400 are too many.** In the replay of 9810040, stray batches take over half of a full channel. Pleas, hellos and the answers to parent orders all starve, and a guessed tree placed only 15 nodes in 20 s.

## Options

Late window ends, of 45 to 52 in a drill, and of 48 in the replay of 26.

| | A40 | A26 | C40 | C26 | sum | replay of 26 | saved trial 940012 |
|---|---|---|---|---|---|---|---|
| before, at `e6619674` | 40 | 34 | 16, of 37 in a shorter run | 13 | 103 | | holds |
| **kept:** a gateway is served 24 chunks at once, and an empty base that is cut off writes no plan | 32 | 21 | 14 | 16 | **83** | 27 | holds |
| that, and no replay puts the hellos off | 35 | 27 | 0 | 10 | 72 | 19 | holds |
| all that, and a guessed tree during the hellos (`d1dccd7c`) | 34 | 12 | 17 | 16 | 79 | | holds |
| instead, hellos fetched by the backlog, and no tree before them | 27 | 21 | | 11 | | | |
| the same with a guessed tree, also for nodes that report a broken link | 19 | 22 | 1 | 17 | 59 | 9 | |
| the same, planned in any phase of the round | 21 | 13 | | 22 | | | **9 late** |
| the same, only for nodes that ask (`6a3c622a`) | 21 | 18 | 15 | 12 | 66 | | |

A *guessed tree* takes a link to be as good as one end's hello says, or else as the data sheet says, less 40% at the full range. Other nodes keep the parents that they have.
To send it to every node was no better: 41 late ends of 66 in the replay of 9810040, against 40 before.

**The two changes that are kept** remove the first two causes. In C40 the plan then came after 55 s, and in A26 within 25 s of the first contact. They were not run apart, but only the first acts in C.
The sum's fall is within what luck could give. They add no frame to a run in which no gateway fetches the plan.

**Hellos by the backlog** did best in the drills. But after a wipe the backlog is busy for minutes, so in 940012 two hellos had come when 192 nodes paused. The base then knew neither links nor tree.
In the replay of 9810040 it left 51 of 76 ends late, which is every one after the partition.

## The census by itself

Late ends in drill D, then waits over 30 s. Only `Calls._to_count` was switched off.

| | D40 | D26 |
|---|---|---|
| with the census | 5, 11 | 12, 20 |
| without | 4, 13 | 8, 12 |

**It does not win, and it is still there.** To take it out changes the frames of any large trial with wide damage, and there was no time to run the 51 saved ones.

## What to try next

- Take out the census, and the pause of the hellos (`base/health/hellos.py`; both commits above lack it). Without the pause three of five runs were better, by 6 to 14 ends, and two were worse, by 3 and 6. Neither removal is proved, but each leaves fewer rules.
- Put the node's parent into its hello. The base would then adopt the mesh's tree, and not send 900 parents twice.
- Let a node with no parent wave to its best neighbour. It knows its links better than the map does, and needs no order to get through a jam.
- The planner runs only once a wave is in. With rounds of 20 s, a jam seemed to keep it from running for two minutes. That was not traced, and may hold under any damage.
