# A machine that went back to before it had standbys ran alone

**How it showed.** Machine a's disk went back to a snapshot from before `standby init`. It confirmed changes beside the other two, and once took their gateway.

**Found by.** An independent check of the operator's tools.

**Cause.** Only the folder `bases/` said that a machine is one of several.

**Fix.** A gateway's receipt says so too. A lone base that reads such a receipt stops, and leaves an empty `bases/`, so that no restart takes the gateway again.
Two folders are meant to run alone: a restored one, and one whose owner has moved `bases/` away. The file `alone.since` dates that, and earlier receipts do not count.
At first `restore` wrote that date. An independent check showed that a spare which was restored before a failover then stopped, so it is the date of the first start. A disk that goes back to a restored folder which had never served cannot be told from such a spare, and runs alone.
It is not in the store, since a commit log on a second disk would bring it forward. A mark in the epoch would be seen before the `Welcome`, but an earlier release's epoch could pass for one, so that was not built.

**Test.** `tests/service/test_alone.py`. The first case was run again on real processes, with an emulated mesh: a stopped as the gateway connected, and at its next start.

**Cost.** The other two lose the gateway once: for 3 s in that run. Until a gateway dials, the machine still serves its old state, as in `rollback-that-no-gateway-saw`.
