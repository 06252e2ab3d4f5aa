# An active base whose disk had filled exited, and did not stand by

**How it showed.** It did so in each of 37 such faults.

**Found by.** An independent check of the fixes.

**Cause.** As it began again, it wrote `api.json`.

**Fix.** That is written only if it has changed.

**Test.** `tests/standby/test_folders.py::test_one_of_several_bases_starts_again_on_a_full_disk`

**Cost.** None.
