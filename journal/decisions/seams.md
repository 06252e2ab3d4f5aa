# Splitting the base's program

**The problem.** `base/program.py` had 427 lines, and twice the commits of any other file. Work on the store, on repair and on the gateway was about to need it all at once.
It also hid what it did: `_standing()` looked like a getter, and changed four arrays of times.

**Chosen.** `eaa794b4` gave the store and the gateway top-level folders, gathered repair in `base/repair/`, and moved `review/` into `lab/`. `19fdae76` then split the program by job:

| module in `base/` | its job |
|---|---|
| `program` | builds the parts, and hands them events |
| `cycle` | what happens in which order in a round |
| `replanning` | when the planner runs, and when its plan goes out |
| `knowledge` | what is known of the mesh, as values |
| `checkpoint` | saving that, once a round |
| `repair/repair` | all that the rest of the base sees of repair |
| `repair/standing` | whether a node is waited for, and by what cause it may be named |

The import rules put these in layers, so the seams cannot close again unnoticed.

**Not chosen: top-level folders for repair, health and evidence.** The design had them beside `base/`. But repair imports the controller and the round, and evidence the publisher, while the base's program
imports all three. As top-level packages they would have broken the rule that imports point one way. So the three stayed together under `base/`, where a rule of their own already keeps evidence from seeing health or repair.

**What it gained and cost.** No speed, and no change of behaviour: the frames and reports of saved trials were identical before and after.
