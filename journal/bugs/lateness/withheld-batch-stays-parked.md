# A district's wave stayed behind a dead relay, though a flood had found another way

**How it showed.** In hard trial 4000093, the batches of 193 sources stayed parked through four floods. The sources were asked one by one.

**Found by.** The author, [searching the nodes' memory](../../decisions/recalls.md) for what late windows lacked.

**Cause.** A node whose district seems cut off sends no batch backwards, and keeps only the copy that waits for the failed neighbour. A flood freed no such copy, as a rule because another had gone on. It also withheld a batch for whose copy there had been no room, if any other was kept.

**Fix.** A copy is marked if it is all that is left, and a flood frees those. Only a batch that is kept is withheld.

**Test.** `tests/node/test_detours.py::test_a_flood_frees_a_batch_that_was_withheld_behind_a_dead_neighbour`

**Cost.** Not measured by itself. With this and [the count of missed chunks](lopsided-fetch-drains-a-relay.md) alone, 2 of 14 large saved trials turned late. Tracing one led to [the faults of crowded links](waves-lost-on-crowded-links.md).
