# One judge for `verify` and `report`

**The problem.** `report` rewrote the scenario before it called the verifier: it kept one text for each query's name, and so took a
replacement for a broken promise. `verify` knew of replacements, but not that a run can be stopped. Each called some honest runs broken.

**Chosen.** Both now pass the same scenario to `verify`, which reads `ended_ms` and judges a stopped run as a run of a shorter scenario
(`verify/stopped.py`). `report` had instead added a crash of every node at the stop. That excused too much: whether a node had been
back for 600 s is asked as of the run's end, when all of them counted as cut off.

**Exclusion.** A node may stay excluded from a window that touches a gap in its log that ends in a reboot. The old rule let a wipe or a rollback
excuse every earlier window, and a crash none. The new one is wider for crashes, and narrower for windows from before the point that a
rollback goes back to, for naming as well. On `creek-gaps` the verifier and an independent check agree: both find 54 wrong reports from a
base that takes a short gap for a crash, and none on seeds 1 to 4 from one that does not.
