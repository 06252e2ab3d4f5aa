# A second reboot overwrote what a gauge had logged without the time

**Found by** an independent check: `second-reboot-loses-undated-readings` and `new-gauges-lost-rain-leaves-a-complete-total`.

**How it showed.** A gauge was cut off, rebooted, logged ten minutes of heavy rain, and rebooted again for two seconds. None of the 60 readings was ever joined.
A new gauge that was switched off and on before it had the time lost 300 mm, and its first total was `complete` with 0 mm.

**The cause.** A boot went on from the newest *dated* record, and so wrote over every undated one. With no dated record it started the log afresh, which then looked like that of a first boot. The base excuses the hole before a first boot.

**The fix.** A boot goes on from the last record of any kind. A later life dates the earlier ones, if the base has no word of the node in their span: see [the decision](../../decisions/undated-lives.md).
The first case now joins all 60 readings. The new gauge has no dated record before its lost life, so nothing bounds when that was. Its report now names it.

**The tests** are `tests/stories/test_undated_lives.py`, and the last four of `tests/node/test_timed.py`.
Two stories of `tests/stories/test_drifting_clocks.py` asserted the loss. They now begin with a wipe, which still leaves a life that cannot be dated, and assert what they did.

**What it cost.**

- On the air: a new fact, `Undated`, and a verdict on a request. Only a node with such a life sends or gets them, and other frames are the same bit for bit. A relay of `9ef89c69` drops a packet that has either.
- Such a node's past takes one more round trip. Each reading near an outage goes with a hole of its own.
- The base reads its stored evidence of that span once, 32 KB at each arrival.
- On flash: eleven values of the doubt's five bits, which stood for twelve days or more and could not arise, now mark a record that stands apart. Old flash reads as before.

**Still lost,** and named as a `hole`: a life with no dated record before it, as after a wipe or once the ring has come round, and what the base had not fetched of a life that was dated and then rolled back to before its dating.
