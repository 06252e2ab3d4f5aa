# After one start with a clock far ahead, no restored base could use the gateways

**How it showed.** By reading. The gateways kept that start's epoch, and a store from before it took lower ones from the calendar, so each was turned away.

**Found by.** An independent reading of the code.

**Cause.** An epoch is the later of the time and one more than the stored one. With the store gone back, neither reaches it.

**Fix.** A base passes an epoch whose time has yet to come, by its own clock and by the gateway's. It does so only with a gateway that it has not welcomed in this life, so it cannot win one back from its successor. One of several bases never does, since their shared log has every epoch.

**Test.** `tests/service/test_rollback.py::test_an_epoch_from_a_clock_that_was_far_ahead_is_passed_but_only_once`

**Cost.** While epochs are ahead of the calendar, of two bases that both run, a gateway obeys the one that it meets last.

**Tried and failed.** Nothing.
