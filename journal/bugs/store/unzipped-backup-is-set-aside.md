# A standby that was given a backup's store set it aside, and fetched all

**How it showed.** The manual says to unzip a backup's `base.sqlite` for a new standby on a slow line. With a fresh backup the standby called that store damaged, and copied the whole one.

**Found by.** An independent check, on three bases.

**Cause.** A backup marks its store as restored, with a row that is outside the history. While the shared log still had the later commits, the standby replayed them, and its checksums differed from the active base's by that row. The test had only an old backup, for which differences are fetched.

**Fix.** A standby takes the mark out before it opens the store. The shared log says how far behind it is, so it has no use for the mark.

**Test.** `tests/standby/test_follower.py::test_a_fresh_backups_store_follows_the_log_and_fetches_nothing`

**Cost.** None.
