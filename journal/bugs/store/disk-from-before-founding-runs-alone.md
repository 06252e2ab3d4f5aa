# A machine that goes back to before it had standbys runs alone (open)

**How it showed.** Machine a's disk went back to a snapshot from before `standby init`. It confirmed changes beside the other two, and once took their gateway.

**Found by.** An independent check of the operator's tools.

**Cause.** Only the folder `bases/` says that a machine is one of several.

**Fix.** None was built. A gateway's receipt could say that the deployment has several bases. But a base reads it only after its `Welcome` has ended the true base's session, so one that then stopped would take the gateway again at each restart. It would have to ask first, and a restored backup must still be able to run alone.

**Test.** `tests/service/test_rollback.py::test_a_machine_that_goes_back_to_before_it_had_standbys_confirms_nothing_alone`, which is expected to fail.

**Cost.** None.
