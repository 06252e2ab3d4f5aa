# A gateway's failure caused a needless failover

**How it showed.** Three seconds after a gateway lost power, the active base gave up, as "more gateways reach base b". No base was active for 7 s. The machine was overloaded.

**Found by.** An independent check.

**Cause.** Inferred from the code, and not reproduced whole. A standby counts a gateway for 1.5 s after it last dialled, which makes three better offers at most, of the four that are needed. But its loop did the counting, and a late loop's count was announced for 3 s more.

**Fix.** They are counted as each offer is announced.

**Test.** `tests/standby/test_follower.py::test_a_standby_whose_loop_is_late_does_not_offer_a_gateway_that_has_gone`

**Cost.** None. The margin is still only one offer.
