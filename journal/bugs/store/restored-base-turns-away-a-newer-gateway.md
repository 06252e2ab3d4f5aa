# A restored base turned away a gateway that was added after its backup

**How it showed.** It said that the token was wrong. With node 0 down too, it heard nothing, and its lost changes of the fleet never came back.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only the gateways of the stored fleet were let in, though every token follows from a key that the backup has.

**Fix.** An unknown gateway with the right token may show its deposit, once. Nothing else is taken from it. If that adds it to the fleet, it is let in when it dials again.

**Test.** `tests/service/test_lost_fleet.py::test_a_gateway_that_was_added_after_the_backup_may_show_that_it_was`

**Cost.** A gateway that was both added and retired after the backup gets in, until another tells of its retirement.

**Tried and failed.** Its first message was taken for the deposit. That passed the test, but an emulated gateway first says that it is one.
