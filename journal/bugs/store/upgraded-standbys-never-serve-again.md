# Three bases that were upgraded together never served again

**How it showed.** All three were stopped, upgraded and started. Each said for ever that it needed a copy of the store, and the old release refused the migrated stores too.

**Found by.** An independent check of the operator's tools.

**Cause.** The last commit was in etcd, and in no store. Each base migrated its store first, and an entry of the old version cannot be replayed on that.

**Fix.** Entries of the store's own version are added to its commit log before it is migrated. A standby migrates only once no base of the older release is active. An independent check showed that a base which had only stalled then went on, so the standby first raises the version in etcd, which ends that base's term (`tests/standby/test_follower.py`). So the active base's machine may now be lost in the middle of an upgrade, too.

**Test.** `tests/upgrade/test_standbys.py`, on three folders that `a52fd728` wrote.

**Cost.** A standby that waits for the upgrade answers nothing, as before.
