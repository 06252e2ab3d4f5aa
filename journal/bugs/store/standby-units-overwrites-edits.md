# `standby units` overwrote an edited unit

**How it showed.** An added `--mqtt` was gone, and a private file became readable.

**Found by.** Reading.

**Cause.** It always wrote the whole file.

**Fix.** In a unit that exists, it renews only the interpreter and the folder, and the mounts if either has changed. The file keeps its mode.

**Test.** `tests/standby/test_folders.py::test_units_keep_their_owners_edits_and_follow_their_folder`

**Cost.** To get a whole new unit, delete the old one first.

**Tried and failed.** Nothing.
