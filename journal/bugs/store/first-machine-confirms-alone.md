# The first of three machines confirmed changes alone

**How it showed.** Machine a was started first, confirmed a table, and lost its disk. No base ever answered again.

**Found by.** An independent check, on real processes.

**Cause.** The founding member is a quorum by itself, and the store that the log goes on from was on its disk alone.

**Fix.** No base takes over unless two members vote. The first term also waits until a second base has the store.

**Test.** `tests/standby/test_first_term.py`

**Cost.** After `standby init` there is no service until a second base runs.

**Tried and failed.** Nothing.
