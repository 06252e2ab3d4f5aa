# The join runs on the collection path

**The problem.** The first engine never joined in the mesh on the user's queries. Its join sites had traffic of their
own, beside the collection tree, so a forced path lasted 96 days on `tarrow` against 570 for joining at the base. What
it did instead, bands, needed an order from the base whenever the weather changed. Orders and their replies were 54% of
the hottest node on `front` and 76% on `crosscheck`.

**The choice.** One operator, `node/join.py`, which knows nothing of the tree. A batch says which sources it covers,
holds the tuples that still await a partner outside it, and keeps the results. Merging two batches with no source in
common joins exactly the pairs between them. So a detour, a late wave or a new parent cannot drop a pair or count one
twice: the base merges whatever reaches it by the same rule. The planner only has to choose parents, so that partners
meet early and the load near the base is even. A centroid and a region are other shapes of the same tree.

Days until the first battery dies, by the referee, seed 1:

| scenario | first engine | at the base | on the path |
|---|---|---|---|
| flags | 332 (half its queries) | 475 | 622 |
| totals | could not run | 322 | 564 |
| spread | could not run | 281 | 659 |
| crosscheck | 460 | 417 | 568 |
| tarrow | 570 | 572 | 587 |

A listing gains least, because its result is no smaller than its inputs: the matching readings must still come home.

**What else was tried.**

| idea | result | kept |
|---|---|---|
| Gauges wake the probes beside them, and the base only sends them to sleep | orders fell to under a tenth of the hottest node on `front` | yes |
| Code each batch against the previous one on that link | with 15% of RAM for those contexts instead of 25%, `front` fell from 367 days to 333 | yes |
| One bit less in a series' heading | 25.0 bits to 24.0, and 59 to 53 for a fresh series | yes |
| Tuning the predictor of readings | no gain | no |
| Bands for flags joined at the base | 374 days against 475 with plain filters: the orders cost more than they kept at home | no |
| A keep-alive enrolment from each child | it hid lost waves; `dry` lasted 581 days with it and 681 without | no |
| Acknowledge every wave above a node that overflowed | `cloudburst-tight` lost 15 to 25 days; only that node's own wave is acknowledged now | no |

**What it costs.** A relay stores and forwards a whole batch, so a round takes 8 to 11 s over 19 hops, and longer in the
round after the tree has changed, when no batch can be coded against the one before. That time comes out of what is left
for repair: see [self-repair.md](self-repair.md). With 8 KB of RAM a cloudburst overflows the path, and the overflow
travels unjoined and acknowledged. `cloudburst-tight` is shorter-lived than under the first engine for that reason.
