# A change of the fleet could put running queries past their budgets, and nobody was told

**How it showed.** Six gauges share the relaying for 36 probes. Five are retired. A listing of the probes would be refused behind one gauge, and it ran on with no word. So it was for memory and air time when bursting gauges were added.

**Found by.** An independent reading of the manual, which admitted it.

**Cause.** A change was judged only for what the base could plan and answer.

**Fix.** The nodes' budgets still refuse no change, since it has happened in the field. Nor is a query stopped, since it may be an alarm's. `base/misfits.py` judges all running queries again, in the order of their admission, and names those that would not be admitted now, with the reason.
`/status` warns of each until it is dropped or fits again, and the change's answer lists them in `unfit`. Nothing is stored, so a restarted base finds the same. The map stands in for the links of a node that has not yet been heard.
Admission checked flash and RAM only for the last query of a set. It now checks all that are in question.

**Test.** `tests/base/test_misfits.py`.

**Cost.** Once its fleet has changed, a base prices its queries once more after each start and each change of queries, in the process that admission uses. The answer to a change waits up to 20 s for that. If several do not fit, it takes up to two prices for each query. That was not timed on a large mesh.

**Tried and failed.** Judging again found nothing at first, because [retired nodes still relayed in the price](retired-nodes-relay-for-free.md).
