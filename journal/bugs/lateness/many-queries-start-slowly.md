# A base with 400 queries took 31 s to start

**How it showed.** After the restart in [a run of 6,000 processes](../../decisions/bounded-turns.md), on a busy machine, 60 reports reached the client up to 2.6 s late, and 28 named reachable nodes.

**Found by.** That run.

**Cause.** Every text is planned again before the first turn. On 1,200 nodes that was 70% of a start, mostly in round trips to the sandbox.

**Fix.** A deployment keeps its running texts' plans in `base.sqlite.plans`. Each holds only for the same program, tables and fleet. For 400 texts on 6,000 nodes, the catalog now takes 0.3 s where it took 18.1 s, in one run each. Their answerers take 8 s more, as before. The run itself was not repeated.

The first start after an upgrade must still plan them all, since the new release may plan them otherwise. So must one after a restore. That is what is left of the known issue. A plan by a calendar is kept without its windows, which are read again, since a zone's rules may be corrected.

**Test.** `tests/base/catalog/test_kept_plans.py`

**Cost.** The file is written whenever the running texts change: 0.6 MB and under 0.1 s of the loop for those 400. It is in no backup.

**Tried and failed.** Nothing was built. To keep the plans in the store would send them through every commit log. To make them as they are needed gains little, as the first round needs them all.

**Narrowed.** A hundred or more texts that lack plans are now planned in up to eight processes (`base/catalog/plans_apart.py`). For province's 400 the catalog took 6.3 s on the clock where it took 23.4 s, in one run each at a load of 50, and gave the same blocks. They are still all planned before the first turn.
