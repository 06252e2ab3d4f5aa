# Nodes waited for ever for a stamp that their gateway had forgotten

**How it showed.** In trial 7100162, four nodes kept an old plan and went on fetching. A rolling join named some of them as late.

**Found by.** Drawn trials with gateways.

**Cause.** A wiped gateway, cut off with those nodes, gave the mesh's plan a new stamp, and crashed before any had fetched it. It came back with the mesh's earlier stamp for the same bytes.
The nodes refused its beacons as old, and its chunks as another version's: a trace showed over 320 such chunks at each, in six minutes.

**Fix.** Once two requests have brought only another version's chunks, a node accepts an earlier stamp for the plan that it is fetching, if size and checksum are the same. It never goes behind the plan that it holds.

**Test.** The trial, which has moved to `tests/lab/once_failed/`, and the last test of `tests/net/test_endless_fetch.py`.

**Cost.** None was measured. The trial's hottest radio draws 1.40 mW, where it drew 1.66.

**Tried and failed.** Keeping the stamp in the gateway's flash was rejected on paper, since a second wipe would lose it just the same.
