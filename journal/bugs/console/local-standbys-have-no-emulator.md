# Under `standby local`, two of three bases refused the emulator's controls

**How it showed.** Faults and storms got 404 from bases b and c.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** Each looked for the emulator's socket only in its own folder.

**Fix.** One whose folder is inside the deployment's looks there too.

**Test.** `tests/service/test_drills.py`

**Cost.** None.
