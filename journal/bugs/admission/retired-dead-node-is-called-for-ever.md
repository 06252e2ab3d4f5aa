# Gauges that died and were then retired went on draining their neighbour

**Found by.** An independent check.

**How it showed.** Eight gauges were destroyed, and retired some minutes later, as the guide says. Two hours on, their neighbour's radio took 0.43 mW, and it had 325 days left. With 28 such gauges it had 139.

**Cause.** The windows between the death and the retirement wait for those gauges for good, and a source that is waited for is tried every 200 s.

**Fix.** A retired source is tried like a node that nobody waits for: after as long as it has been away, and at last about once an hour. The same run gives 0.13 mW and 536 days.

**Not chosen.** Never to try it. One that was only cut off when it was retired has readings that those windows lack.

**Test.** The last of `tests/stories/test_retired_partners.py`.

**Cost.** A retired node that returns from a long partition, and says nothing by itself, can wait an hour to be asked.
