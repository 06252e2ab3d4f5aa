# Links that fail for a second at a time

> Replaced: no program is told the length of a burst any more, and rounds are [never shortened](../decisions/fixed-round.md) for it. Nodes measure it. See [docs/protocol.md](../../docs/protocol.md#harsh-air).

**Problem.** Most small swarm seeds that named a reachable source had long bad spells on a road. They were too rare to
learn from, so we took the first 150 seeds from 100,000 on with spells of 300 ms or more, patchy links or 25% loss or
more, over 30 nodes, and a road. That is one seed in 90. Eleven of them failed at `05489a3`.

| on those 150 seeds | fail | frames, millions | median delay, s |
|---|---|---|---|
| wait each spell out, with rounds of 30 s | 11 | 3.9 | 15.4 |
| knock, and go round the spell (`9f57dcd`, removed in `7df007e`) | 9 | 6.9 | 16.0 |
| wait it out, with rounds of 15 s | 3 | 6.5 | 9.2 |
| that, with every frame acknowledged, and detours that try a nearer neighbour again before they turn back | 2 | 6.1 | 8.6 |
| that, with the base's timing from [necks.md](necks.md) | 0 | not counted apart | |

**Knocking** was the idea that we believed in. Links fail independently, so a node sent an empty frame to its parent, then
to others nearer the base, and gave the packet to whoever answered. We expected a round to be four times as quick. With no
faults, on eight meshes, its last claim came after 3.2 to 16.6 s on average, against 2.0 to 17.8 s without: sooner on three
and later on five, for about twice the frames. A road offers two nearer neighbours, not five. A knock needs both ways to be
good, and a packet only one. And most of a round's time was the ordinary cost of ten frames crossing twelve hops.

**What the failures had in common** was not in the air at all. They were windows that end just after a round does, such as
at 784 s or 994 s, and so wait for the next with 32 s left. Where spells are long a tick is now a quarter of the deadline,
and rounds are that short if a window would otherwise have less than three quarters of it left. Windows that end with the
rounds, as the operators' all do, still get rounds of half the deadline.

**Acknowledging every frame** replaced the opening frame and the gap lists in bursty air. Both made a packet wait for the way
back. Now a few frames go at a time, and in a bad spell those in doubt are tried in turn, so the receiver has the packet as
soon as the way there is good. With no faults that took the slowest mesh from 17.8 to 14.9 s and from 18,700 frames to
11,500. Four frames at a time and eight differed little.

**Wrong guesses.**

- *That relays waited too long for late children.* Halving their patience changed the last claim's time by a sixth at most, either way.
- *That 24 tries outlast any spell.* They took under 5 s, and both ways must be good at once. Living neighbours were given up
  in most rounds, and the detours that followed blocked each other. Tries are now counted in time alone.

**Bugs on the way.** A node that had missed its new place and its new parent sent a round back and forth a hundred times. An
answer to an earlier ask marked every relay on the latest ask's route as heard, dead ones too. The count of failed asks was
reset by each round, so with short rounds it never called a rally. And in bursts a dead patch is seldom proved dead, so it
drew a rally every round, which kept older windows from being caught up.

**What is left.** Of 300 later seeds with one-second spells, heavy loss and a road, one failed (246379, since mended). The
price is energy: on the 150 seeds, over half as many frames again. On 900 nodes with 200 ms spells, days fell from
393 to 333, which we put down to the acknowledgements. With one-second spells they rose from 197 to 203.
