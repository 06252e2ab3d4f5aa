# A wiped base gave up the plan that its gateway was still fetching

**How it showed.** A base and its gateway, with a wire between them, had both lost the query plan. One chunk came every 20 s. After 40 s the base stopped waiting, and so would write a plan afresh, and read no wave until that had spread.

**Found by.** Reading [the earlier fix](wiped-base-loses-the-plan.md), which mended only a radio in the base's own process. Every deployment has a wire.

**Cause.** `State` says that a gateway is fetching, but not whether anything comes.

**Fix.** A new message, `Fetched`, says when the last chunk came. The base counts its 40 s from then. Unknown kinds are ignored, so the protocol's version stays: a gateway that never sends it gets 40 s, as before.

**Test.** `tests/gateway/test_wiped_base.py`, also for chunks that stop.

**Cost.** 17 bytes on the wire for each chunk that a gateway fetches, and nothing on the air.

**Tried and failed.** Two designs were rejected on paper. A new field in `State` would turn every released gateway away. If a gateway cleared `is_fetching` once chunks stop, and the base trusted that, a released gateway could keep it waiting for ever.
