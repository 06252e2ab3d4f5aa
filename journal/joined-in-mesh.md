# Counting the pairs that were joined in the mesh

**Problem.** A run states the share of the matching pairs whose match a battery node found. The base cannot count them:
a flag or a sum hides how many pairs went into it.

| option | |
|---|---|
| nodes count their matches, and send the count | it costs bits in every wave, and would spoil the energy that is being measured |
| the emulator looks into the nodes | it works in virtual time only, and would count batches that were lost on the way |
| **the base notes which sources shared a batch** | nothing crosses the air, and it counts only joins that were delivered |

Every pair in a batch has been joined, and the base never merges batches. So the record is exact, and at the end of a run
it is set against the saved readings. Joining every window again would take as long as the base did, so the share is
of a fixed random sample of 400 windows, or of as many of those as hold 20 million matches of readings.
A source that matches itself is no pair, and a block of one table has none.
