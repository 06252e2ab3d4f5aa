# A revision raises an alarm for two matches that are far apart

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** In seed 9600096, with `raise_after = 2`, a gauge matched at 1,410 s and at 1,620 s, and no alarm was raised. At 2,901 s revisions with no new row raised one, dated back to the first.

**Found by.** The swarm, with fresh seeds. It fails in the same way at `97919a6d`.

**Cause.** Inferred from the reports, and not traced. Every window between was incomplete. The revisions named a hole of a source that had just returned, which seems to have turned those windows from quiet to unknown. An unknown window breaks no run of matches. The query's radius depends on a reading.

**Fix.** None: it is open, and no attempt was made.

**Test.** `tests/lab/test_swarm.py::test_and_in_one_that_has_never_held`, which is expected to fail.

**Cost.** None.
