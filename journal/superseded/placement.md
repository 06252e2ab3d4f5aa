# Where a join runs

> Replaced: sites and cells are gone, and the join runs on the collection path. See [docs/architecture.md](../../docs/architecture.md#the-join).

**Problem.** `auto` never left the base, and forced sites cost three to five times as much. A sweep
(`meshjoin bench family`, as it was at `80551f9`) showed why. Its middle point has 16 gauges and 48 probes in two patches, 1,800 m
from the base, with noise for readings. There a centroid halves the total energy, but heats its
own node, and the objective counts the hottest node 250 times. The planner also took every value for 5 bits,
when these took 15.

**The site's routes.** At that point, with a forced centroid, all on one version of the engine:

| | all radios | hottest | objective |
|---|---|---|---|
| the classic site (least bits times hops), with shortest routes | 6.9 mW | 0.96 mW | 246 |
| each node takes the parent that is best for a steep power of every node's energy | 7.9 mW | 0.64 mW | 169 |
| the same, and cells are halved while that helps (chosen) | 11.0 mW | 0.52 mW | 141 |
| for comparison, shipping everything to the base | 13.7 mW | 0.66 mW | 178 |

So the classic site wins on the sum, and loses to the base on the first battery. Shortest routes hand it a
small packet from each neighbour, and each costs an acknowledgement. The classic rule now only ranks heads.

**What failed.**

- *Rotating a site after 120 rounds of wear.* It moved after half an hour, and the move cost about as much
  as three rounds of the whole mesh, most of it next to the base. Wear now counts over 720 rounds.
- *Pruning by a quick sketch, on the hope that care would cut its hottest node to 55%.* That kept `auto`
  at the base at the middle point: 174 against 131. The figure is now 35%.
- *Searching whenever the sketch left hope.* In a 900-node storm the base spent 16 s on sites for queries whose
  readings other queries were fetching anyway. It now first asks what it would be spared: 0.5 s for a re-plan.
- *Timing each cell alone.* Four cells in the same air missed their timetable every few rounds, and each
  miss sends the base to ask the sources: 98 mW for two minutes, against 21. Cells now take all the time
  that the round allows, and a layout that needs more is not chosen.
- *Counting who sends when the round closes.* Late claims were missed, and with 128 sources the base
  was predicted to cost a tenth of what it did. Shares are now taken a round later.
- *Siting a ten-minute window of bursting gauges* on 900 nodes. The site failed, and the base could not
  fetch ten minutes of readings in one: a window was late. Such a query now stays at the base, whose bands
  drain it as it goes, even if a shape is forced. Forced paths then went from 126 to 172 days there.
- *Guessing noise from history.* The width of the densest quarter of a probe's snapshots was 22 tenths
  where readings differed by 2.8, and 5 where they differed by 11. Sizes are measured instead.

**Time for repair.** Swarm seeds 10268, 11572 and 11910 named reachable sources. Each had a forced shape and a
7-second window, which can wait 29 s for its round. At the shortest round, sites took 18 s more whatever the
deadline, and one try at repair was left. Sites now get only what the most pressed window of *any* query can
spare, by the rule that sets the round's length. A forced shape that needs more stays at the base.

**Seeing through a site.** A site passes on only matches, so the base cannot see that a burst has ended, or
that bands would now do. A size report from the site would need a new message and new state on the nodes.
Instead the base takes a *look*: five rounds behind bands, with the sites still running. It does so when a
source surges, every 25 rounds during a burst, and every 180 otherwise. A path therefore grows some six
minutes after a burst begins, and spills to the base until then.

**No flapping.** A site had to look 2% better to be taken (now 5%: see below), and 12% worse to be left. The gap is lopsided because
the model flattered the base: at 6% each way `auto` stayed there at a point where it lost 17%.

**Closing early.** With 48 sources that sample twice as fast, `auto` lost up to 49% to a forced shape. We took
the timetable for too tight. But every operand was in by 8 s. The site then sat on its stored claims until its
closing time, 11 s, and the base gave up on them at 13.5 s: three such rounds, and it retreated for half an
hour. A share now counts the routed sources, closes when the last has passed, and sends all its claims in one
packet. That point went from 211 to 142, and the middle point's total from 10.7 mW to 8.7.

**Placing sooner.** `auto` reconsidered every eighth round, so it ran at the base for ten minutes on history's
sizes. It now also does when the measured load has grown by 15%. The first version did that at the onset of a
storm, and pushed duties into air that was already full. So a first site waits for a steady round.

**Choosing heads.** The model's hottest node was mostly within a tenth of the measured one, yet layouts of one
cut differed by 15%: each cell took the first head that the classic rule gave. The cell that weighs most on the
hottest node now tries other heads, twelve times in all. With the 200 m join the middle point went from 105 to 87.

**The time of a wave** (`planner/waves.py`). Better heads made finer cuts win, and four cells that fetched one
operand over one road then missed their timetable in every round: 599 against 385 at the base. A flat 20% for
each nearby cell had hidden that they share air. We timed 88 ship-all meshes, of 9.6 and 20 kbit/s and 5 to 25% loss:

| model | measured over foreseen, 5th to 95th percentile |
|---|---|
| hops times frames, as for a round | 0.76 to 2.18 |
| the same, fitted, plus the air at the busiest spot | 0.80 to 1.44 |
| each hop waits for 38% of the air around it, plus the busiest spot (chosen) | 0.87 to 1.21 |

Rounds on trust later made light waves some 35% slower than this, so the time for a hop went from 0.9 frames to 1.2.

That failure also made windows late, since 128 sources take 18 s to fetch. So sites must leave the time to fetch
all their sources, or take a shorter round. It has a price: 271 against 202 at that point. The base also stops
waiting once claims are later than in the last six rounds, which swarm seed 619 needed when a relay died with them.

**A shorter round instead of a path.** Half a round has half the operand. With 4,608 bytes, a centroid in
30-second rounds costs 196, the base 265 and a path 333, so `auto` now tries that whenever one node is too small.

**The path never has the best objective.** Its head hears both operands and sends one on, nearly twice a
centroid's work, and it cannot be rotated round by round as a road can. Closing early and gathering at the head took
the middle point from 237 to 214. We then looked at fifteen more points for one where even a short round's
operand outgrows a node. There the path has the least total energy by 40% (19.9 mW, against 33.7 at the base and
47.1 for a centroid that spills), but the base still has the cooler hottest node: 543 against 680. Not tried:
stored sources that feed the nearest holder, which would spare the head the stored operand.

**The last misses of the sweep.** At `75b38f4`, `auto` lost 11 to 21% at four points, and two forecasts were too
low. We traced each run round by round, and found five causes.

| cause | change | before | after |
|---|---|---|---|
| Twelve tries ended the search for heads wherever the sizes of the moment had led it | 40 tries among 10 heads, judged by a soft maximum, on the promising cuts only | 45 with 4+12 sources within 200 m | 38 |
| The model flattered the base, so `auto` moved ten rounds late and paid for its duties in the measured time | the base's traffic is marked up by 20%, not 8%: its hottest node measured 16 to 19% above the model at three points, and more in a crowd | 133 at a selectivity of 0.01 | 120 |
| One round without anchors raised every size by 10%, and four cells were laid out afresh for it | a size that a missing anchor could explain is kept | 107 at 3,000 m | 88 |
| In a crowd children are late: 50 prods a round where loss explains 18, and 44 repeats for 16 | the forecast charges a late child a prod and an acknowledgement (`crowded_mj`) | 0.66 of the measured energy at 200 m | 0.81 |
| A site's claims were priced as if they went on trust | they are priced with acknowledgements | 0.87 with 4+12 in two regions | 0.96 |

The first three were measured together. The soft maximum alone changed almost nothing, and nor did 24 tries among
six heads. A fourth cut, into eight cells, modelled 4% better at 3,000 m, and was not run. Charging a late child
only its acknowledgement gave 0.73.

Other heads then showed three older faults. A hub could be swapped for one that overflows. A site that failed in
every round was half forgiven by the short rounds between its own. And `auto` chose sites in air too slow to carry a
burst twice, to the site and again when asked for, so that two windows of a 2,400 bit/s storm were never completed.
A first site now also waits until some size has been measured.

**The miss that was noise, and two that were not.** At `4e263c0` the middle point of the 200 m join gave 90 for `auto`
and 82 for a centroid. We suspected the wider search for the tree. But the hottest node was a site, the same in both
runs, and the tree had made one move in half an hour. With the map and readings fixed and only the radio's luck changed,
16 runs of each gave 85.0 and 83.6, with standard deviations of 3.6 and 3.1. Seeds 2 and 3, though, had real faults:

| where | cause | change | before | after |
|---|---|---|---|---|
| 200 m, selectivity 0.01, seed 2 | Each cell's matches were taken from history, and no battery news comes with a site's claims. The road's two lanes drew 0.31 and 0.46 mW, while the accounts had them level | the base weighs what each cell sends | 130 | 115 |
| 200 m, 32+96, seed 3 | A shorter round was tried only if *no* layout was in time. One poor cell just was, so four good ones in short rounds were dropped unpriced, and a window was late | it is tried if the best layout is late, or is running. A late layout is also tried with no spare hops | 265 | 183 |

Smaller changes came with them. Cells are cut to hear alike, partners included: 3% off the modelled objective over 18
maps, from 17% better to 9% worse. Routes with no spare hops were on average 7% quicker and 24% dearer there, and
sometimes slower, so they are only one more candidate. History counted as a whole round of measurement, which made the
base look cheap for ten minutes, so that `auto` moved late and for next to nothing. It now counts as a fifth, and a site
must look 5% better, not 2%. The tree also knows what each node spends as a site. Those last were measured only together,
and did not stand out from the noise.

**Where the path wins.** A window of a minute cannot be halved by a shorter round. If its stored operand outgrows a node,
only a path can hold it, and has the least total energy. The sweep now has that axis. We tried 20 such points for one where
it also has clearly the best objective, and found none.

**Still wrong.** The 10% has no room to spare, and a better plan cannot give it any. Where a site is best, `auto` and a
forced centroid lay out the same sites: over 16 runs at each of five points their means were within 4%. But one run of
30 rounds varies by 3 to 8%, since the objective is mostly one node's retries, and `auto` is held against the luckier of
two. Of 36 single runs of the smallest points, 3 missed. The forecast leaves out orders and enrolments, 7% of the
energy next to the base. A replacement layout counts as serving before its duties have arrived, so a slow rollout can end
in a retreat.
