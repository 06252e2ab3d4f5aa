# Where a join runs

**Problem.** `auto` never left the base, and forced sites cost three to five times as much. A sweep
(`meshjoin bench family`) showed why. Its middle point has 16 gauges and 48 probes in two patches, 1,800 m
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

**No flapping.** A site must look 2% better to be taken, and 12% worse to be left. The gap is lopsided because
the model flattered the base: at 6% each way `auto` stayed there at a point where it lost 17%.

**Still wrong.** A site sends each routed batch on as it is sifted, so a cell makes several small packets
where one would do. With many cells that, not the join, is most of a forced shape's cost.
