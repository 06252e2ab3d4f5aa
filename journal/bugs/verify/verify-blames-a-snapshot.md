# `verify` calls late the windows that came again after a snapshot

**How it shows.** An emulated deployment's folder was copied, and put back some minutes later. `verify` called 12 windows late, by up to 387 s. Their first reports had gone with the store. With `meshjoin backup` and `restore` the same run passes, and the verdict names the restore.

**Found by.** An independent check, then reproduced on real processes.

**Cause.** Only a restored backup notes where it ended (`BACKUPS_ENDED`). A snapshot looks like any start, so the verifier sees a base that was connected and reported nothing.

**Fix.** While reports are added, a gateway's receipt is now renewed every five seconds, and a store that lacks one begins an epoch. The export takes each such epoch for a restore, from the last report that the store kept.

**What it costs.** A base that lost its commits by a bug of its own is excused too, so the verdict names each such loss. A snapshot that no gateway can show is still called late.

**Test.** `tests/service/test_verified_snapshot.py`
