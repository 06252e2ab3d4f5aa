# A copy of a backup ended the real base's alerts

**Found by.** An independent check of [the fix for alerts that a lost store left firing](../store/confirmed-but-not-journalled.md).

**How it showed.** A backup was restored to another folder and served with `--no-wait`, to be read, while the real base went on. Six minutes later the copy ended the alert of a flood that the real base had raised since.

**Cause.** After a loss of the store, a base ends those alerts of its mesh that it does not know, once their floods have had the time to be raised again. It counted that time even if it could hear nothing. So a base that really had lost its store, and was cut off from its mesh, would end them too.

**Fix.** If no node has been heard in those six minutes, they begin anew.

**Test.** `tests/serve/test_lost_alarms.py`: `test_a_copy_that_hears_no_node_ends_no_alert_of_the_real_base`. Its first draft deleted a real alarm, whose number a silent node's alarm then took, so it failed for the wrong reason.

**Cost.** Such an alert fires for as long as the mesh is unheard, up to its day.

**What is left.** A copy that is given an emulator of its own hears nodes. And any copy still calls the same people, as the manual says.
