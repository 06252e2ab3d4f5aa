# The query plan goes to every node's flash

What a fetch may cost, and how an addition of a few chunks spreads, have [since been redesigned](fetch-budget.md).

**The problem.** To join on any path, every relay must know every source's partners and the predicates. Sending each
node its own part along source routes made the base think for the mesh, and a detour led to nodes that knew nothing.

**The choice.** The plan is one append-only log of a few kilobytes (5.7 KB for `tarrow`), named by its checksum, and spread
as in Deluge: neighbours advertise what they hold, and fetch what they lack. A checksum, unlike a serial number, cannot
be used again by a base that has lost its store. A small change rides in the advertisements, suppressed as in Trickle.

**What failed.** At first a node served the lowest chunk that anyone lacked, and every node that was behind kept asking.
On `patchy` only 55 of 900 nodes had the plan after 900 s. With chunks pipelined and requests suppressed, all have it by
360 s. Flooding a new edition in the middle of a round left partners under different plans, whose batches cannot be
merged, so an edition now waits until it can spread before the next round ends.

**What it costs.** Broadcasts are heard 750,000 times in a run of `tarrow`, against 195,000 before, all in the first
500 s. That is once in a season for the batteries, but about 15% of the time of every simulation.
