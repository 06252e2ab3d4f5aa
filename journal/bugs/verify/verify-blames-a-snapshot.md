# `verify` calls late the windows that came again after a snapshot

**How it shows.** An emulated deployment's folder was copied, and put back some minutes later. `verify` called 12 windows late, by up to 387 s. Their first reports had gone with the store. With `meshjoin backup` and `restore` the same run passes, and the verdict names the restore.

**Found by.** An independent check, then reproduced on real processes.

**Cause.** Only a restored backup notes where it ended (`BACKUPS_ENDED`). A snapshot looks like any start, so the verifier sees a base that was connected and reported nothing.

**Open** (`verify-blames-a-snapshot`). The base could note the same when a gateway's receipt shows that the store has gone back. That was not built. Receipts are renewed only every ten minutes, so it would miss short snapshots, and it would excuse a base that lost its commits by a bug of its own.

**Test.** `tests/service/test_verified_snapshot.py`
