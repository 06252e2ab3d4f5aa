# Gathering a round into full frames

> Replaced: children still enrol, but each now promises when it is due, a wave is one joined batch, and the round has [one fixed length](../decisions/fixed-round.md). See [docs/protocol.md](../../docs/protocol.md#waves-and-nacks).

**Problem.** A frame costs 2.3 mJ a hop when nearly empty and 4.1 mJ when full, so each relay should send once
a round, after all its children. The tree changes every round in a storm, and nobody tells a relay who its
children are.

| | tarrow | dry | front | collected after |
|---|---|---|---|---|
| wait for last round's children, time out by height (`f881a0b`) | 420 days | 553 | 171 | 10 to 13 s in a storm |
| children enrol and leave; depth bounded; answers as claims (`b3210ec`) | 469 | 627 | 231 | 3 to 6 s |

The second row changed three things at once, so their shares are not known.

One departed child made its parent wait out the whole timeout, and so every relay above it. The base then
asked for claims that were still on their way, and on tarrow missed a deadline. An enrolment is one small
frame at the edge of the mesh, where energy is plentiful.

Left alone, the route planner also grew trees 28 hops deep on a 14-hop mesh, since chaining through gauges
saves frames. It may now go 3 hops deeper than the longest shortest route.

**How long to wait for a dead child.** A fixed 450 ms a hop used 8 to 14 of the 30 seconds that a long round
leaves. Relays now wait 1.3 times as long as the last wave took (`554e3ec`).

**Round length.** Two windows to a report halves the frames, and leaves 30 s for collection and repair. That
is used only where a lost branch could be fetched again in time. Seed 619 of the swarm, a relay wiped while
it held a whole gorge's round, set the rule.

**Not built.** Rounds with no acknowledgements, the parent polling whoever is late. On paper that saves 28% of
a hop, perhaps 5% in days. But a child would no longer learn that its parent is dead, and every loss would
delay all the relays above it.
