# What breaks first in a large mesh, and zones

**Zones are not built.** This has the measurements, the two changes that were made, and a design. Times are CPU seconds of one run, uncompiled, on a busy machine.

## Measured

| | `front-gateways` | `shire` | `province` |
|---|---|---|---|
| nodes / gateways | 900 / 4 | 3,000 / 6 | 10,000 / 40 |
| the largest district, in stations | 303 | 610 | 320 |
| the most hops to a gateway | 10 | 12 | 8 |
| pairs of the first query that straddle two districts | 6% | 5% | 8% |
| the mesh from its hellos, dense / **sparse** (once the map is known) | 0.008 / **0.005** | 0.028 / **0.019** | 0.27 / **0.08** |
| the mesh as admission takes it (`at_best`), dense / **sparse** | 0.06 / **0.02** | 0.80 / **0.07** | 12.1 and 3.4 GB / **0.33** |
| MB of links in each snapshot for the planner, dense (4 bytes a pair) / **sparse** | 3.3 / **0.14** | 36 / **0.5** | 403 / **1.7** |
| a first tree, for ten queries | 0.5 | 3.4 | 13.9 |
| a round's adjustment of it | 0.08 | 0.2 | 0.9 |

**A district does not grow with the mesh.** All that grows is something that treats the mesh as one. In the order in which they break:

1. **The plan.** `province` needs 41,282 bytes for its first query, of 32,754, so it is refused. `shire`'s 19,616 bytes took 180 s to spread, and 200 s of CPU, where a minute of rounds takes 7.
2. **Hellos** were spread as if all came through one radio: 250 s on `shire`, and over 800 s of `province`'s 900 s of warm-up. They are now timed by the largest district.
3. **Admission** refuses 2 of `shire`'s 120 queries for energy. With the other 118, all 4,307 windows were complete within 10 s, and it lasted 293 days, against an aim of 400.
   That run took 630 s and 1.3 GB. It had neither the range coder nor the new timing of hellos.
4. **Floods** cross the whole mesh, and their causes grow with it, so their cost is quadratic. Each lost gateway costs every node a roll call.
5. **The first tree.** `simulate` holds a thorough one back for 30 ms a node, which is 300 s at 10,000. The search is a little worse than linear: sets of stations are integers as wide as the mesh,
   and all prices are worked out again after every 50 moves (12% of a first tree at 10,000). The second cannot be changed without changing the trees. Both go if each zone is searched apart.
6. **The scheduler** has one congestion window and one phase of the round for all gateways. That is by reading, and was not measured.

Still a table of all pairs: `load._partners` (100 MB at 10,000), `count_pairs`, and the verifier's links and vector clocks (800 MB each).

Links are now kept in `planner/quality.py`. Six ways of making a mesh gave the very same numbers as the dense code on 600 random surveys.

## The design

A **zone** is a fixed set of at most 1,000 neighbouring sources. It is cut from the map by districts, small ones taken together, and kept in the store. A node that is added joins its nearest neighbour's.

- **Each zone has a plan of its own,** which is a log like today's, with its own directory, checksum and stamp, and only the fragments that touch it.
  At `shire`'s 6.5 bytes a source that is 4 KB for 600 sources and 120 queries. Fragments do not shrink with the zone, so 400 queries must be measured first.
- **One new record, of kind 6** (5 and 7 are taken), comes first in such a plan: the zone's number, and for each pair block the mask of sources that have a partner in another zone.
  Those tuples stay held, and the base finishes their pairs. A mesh of one zone has no such record, so its frames stay as they are.
- **A node learns its zone by an order,** with its first parent, and keeps it in flash. A beacon's version names the zone, and a node fetches only its own. So a zone must be connected by radio, or be served by a gateway of its own in each part.
- **Routes are free.** A batch of another zone travels as one of another plan does today: packed and unmerged. The tree search must price that, so it crosses a border only when a gateway is lost.
- **A flood names its zones.** A node of another passes it on only within a few hops of the border, or if it lies on the way from a root that serves them. Gradients are then versioned by zone, which is the hard part:
  today a neighbour that missed the latest flood is stale, and every neighbour across a border will have.
- **Repair, the round's phase and the planner run for each zone,** on a `Mesh` of that zone and a margin. That is also the unit for a worker process.

Build it in that order. The first three make `province` run with no faults.

The mask is a cost that is easy to overlook: 5 to 8% of pairs straddle, but more of the sources have one such partner, and each of their passing tuples goes all the way.
Districts pay that today as well, but their borders move to where it is cheap, and a zone's cannot.
