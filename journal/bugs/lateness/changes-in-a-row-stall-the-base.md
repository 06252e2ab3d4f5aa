# Changes of the fleet in a row held the base's loop for longer and longer

**How it showed.** Under 40 joins with a lookup table, on 30 nodes and a loaded machine, moves were sent one after another. The first took 14 s, and the eleventh 50 s. No report was late: the latest came after 18 s.

**Found by.** An independent check, as a lead.

**Cause.** A rebuild was handed the plans of the texts that owe windows, and not of the earlier ones that they inherit from. So it planned, on the loop, every text that had been renewed in the last two minutes.
That grows with the queries, and a standby takes over from a loop that spins for 24 s.

**Fix.** `Catalog.known` has those too. A standby also plans them ahead of a takeover.

With four such queries and a move every 20 s, in the simulator, the eighth rebuild planned 24 texts and took 1.5 s of processor time. It now plans none, and takes 0.5 s. Neither grows after that. It was not measured again on real processes.

**Test.** `tests/base/test_changes_in_a_row.py`, which counted 8 plans.

**Cost.** None.
