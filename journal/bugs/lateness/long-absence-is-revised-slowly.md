# On a large mesh, a long absence is not revised within ten minutes

**How it showed.** It is projected. After a day's absence from 200 nodes and 12 queries, 28,500 windows took 92 s of the processor. Virtual time does not charge for that.

**Found by.** Measuring [dead nodes](../../decisions/dead-nodes.md#what-is-left).

**Cause.** For one source that returns, all nodes' evidence of that time is read, and each window is judged and answered whole.

**Fix.** None: it is listed as `long-absence-is-revised-slowly`. Every window is revised in the end, oldest first.

**Test.** `test_a_source_that_returns_has_only_its_partners_evidence_read`, which is expected to fail.
