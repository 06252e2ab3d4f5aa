# A source with an old plan was asked for the same digests twice a second

**How it showed.** In drawn combination 70476 one answer came 202 times, and its window was late. In 70720 and 70750 it came over 20 times.

**Found by.** An independent check.

**Cause.** The source's plan lacked the block that was wanted, so its digests settled nothing, and the base asked again at once.
That lasted until the source had fetched the new plan. In 70476 it did not begin to: a dispatch carries four bits of the plan's checksum, and both plans had the same.

**Fix.** Once a request for digests has been answered five times in a row, it waits 3 s after each answer. Its dispatch then carries other bits, so the nodes on its way compare their plans (`base/repair/downlink.py`).

**Test.** `tests/stories/test_old_plan.py`.

**Cost.** While that lasts, each node on the way sends one more beacon in 30 s. The digests can come 3 s later than they might have.
