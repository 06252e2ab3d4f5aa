# A join that moved into the mesh forgot that a dead gauge had been dry

**How it showed.** The base joined a total. A gauge was dry from 500 s to 1,000 s, and died at 1,260 s. The text was replaced by one that runs by digests, and its windows stated the dry spell as a gap.

**Found by.** The test of [the upgrade](upgrade-voids-a-totals-panes.md), at its first renewal.

**Cause.** The new text inherited the gauge's word that its readings had failed its predicate. But what is salvaged of a source came only from its slices and the ledger.

**Fix.** The salvage also takes the rounds in which the block ran as a filter, for a source whose readings were not thinned. In those the ledger has all that passed.

**Test.** `tests/stories/test_join_moves_into_the_mesh.py`

**Cost.** One more look through a window's rounds, if a source of a rolling join is missing.

**Tried and failed.** Nothing.
