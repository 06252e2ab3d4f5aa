# Another user of a cluster's machine could make the nodes write into any file of Ray's user

**How it showed.** Whoever made `/var/tmp/meshjoin` first could swap a run's folder for one of symbolic links, which the
nodes followed.

**Found by.** The audit of `fc189c9`.

**Cause.** Nothing checked whose the state folder was, and it was made with the default mode.

**Fix.** It is made with mode 0700, and refused if another user owns it, or a link to it, or can write to it. It is then used
through the handle that was checked, so renaming it or a folder above it leads no write astray.

**Test.** `tests/emulator/cluster/test_actor.py::test_a_state_folder_that_others_can_change_is_refused` and the two after it

**Cost.** Users who share a machine each need their own `MESHJOIN_STATE`.

**Tried and failed.** Refusing a folder below one that is open to all. Ray opens its own temporary folder in that way, and
the handle makes the rule needless.

**Independent check.** The test of the swap fails without the handle. Reading for races with links found none that leads a write astray.
