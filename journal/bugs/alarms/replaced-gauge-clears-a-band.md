# Replacing or moving a flooded gauge, or its partner, gave an all-clear

**How it showed.** The tables were keyed by node, and lacked the successor. Or the only neighbour was given another catchment. Alarms on a band of values, or on being wetter than a neighbour, cleared in the flood.

**Found by.** An independent check, on real processes. The failed trial was found by reading.

**Cause.** No [made-up flood](missing-threshold-clears-a-flood.md) matched under either text. The place was then believed unless its own node's static cells had changed. A trial that failed or overran counted as one that did not match.

**Fix.** A successor has another `node`, and a changed cell of any source counts if the query may go by that column. A failed trial of the earlier text leaves doubt.

**Test.** `tests/base/test_made_up_floods.py`: the first three.

**Cost.** If no made-up flood matches a place, such a change to a stranger keeps it unknown too, until it matches again or is withdrawn.
