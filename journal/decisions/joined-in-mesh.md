# Counting the pairs that were joined in the mesh

**Problem.** A run states the share of the matching pairs whose match a battery node found. The base cannot count them:
a flag or a sum hides how many pairs went into it.

| option | |
|---|---|
| nodes count their matches, and send the count | it costs bits in every wave, and would spoil the energy that is being measured |
| the base notes which sources shared a batch | tried first, and wrong: see below |
| **the emulator watches the nodes find them** | nothing crosses the air, and it is what the words say |

**What failed.** Two sources in one batch were taken to have been joined. But for a listing, a node only has to learn whose
readings the base needs, so it skips a pair whose two sources are both wanted already, for this query or for any other.
In a storm that is most pairs. On tarrow the run claimed 0.40, and an independent check counted 0.06.

**Chosen.** The join tells a witness of each match that it finds: the plan, the fragment, the window and the two nodes. On real
hardware nobody listens. Both drivers write them to `found.bin`, at 18 bytes each. The base records only which fragment stood for
which block, and it never sees that file. At the end of a run, a pair counts for a query if it truly matched in the saved readings,
and a node found its match in that query's fragment. The share on tarrow is now 0.064.

Joining every window again would take as long as the base did, so the share is
of a fixed random sample of 10,000 windows, or of as many of those as hold 20 million matches of readings. That takes a second
on tarrow, where a sample of 400 gave 0.079.
A source that matches itself is no pair, and a block of one table has none.
