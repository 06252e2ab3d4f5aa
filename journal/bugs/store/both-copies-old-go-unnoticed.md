# A base whose whole store had gone back served as if it were current

**How it showed.** After its disk was restored from a snapshot, the base lacked confirmed queries and tables, and let in a user who had been removed. It said only when its store had last been written.

**Found by.** An independent reading of the manual.

**Cause.** Nothing on a disk can show that the disk is old, and the base asked nobody else.

**Fix.** It leaves a receipt with each gateway, and holds each gateway's against its own history (`service/rollback.py`). It then names what is lost, warns until that is repeated, and removes users who may have been removed. [The design, and its limits](../../decisions/lost-store.md).

**Test.** `tests/service/test_rollback.py`. Two tests there show what is still open: a change that no gateway had heard of, and the lost changes themselves.

**Cost.** A gateway writes its deposit every ten minutes. Until one connects, the base still answers from the old store.

**Tried and failed.** See the design.
