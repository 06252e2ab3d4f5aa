# The clock took RAM that admission had given away

**Found by.** An independent check.

**How it showed.** With drifting clocks and the least RAM that admission accepted, two joins were admitted, and with no fault nearly every report named reachable sources.

**Cause.** The node charged its clock, and the state of a sampled MAC, to its memory. Admission and the compiler sized the plan and the least RAM without either.

**Fix.** `node/footprint.py` says what both take, and the node, the compiler and admission all ask it.

**Test.** `test_the_least_ram_that_admission_accepts_is_enough_beside_the_clock` in `tests/stories/test_drifting_clocks.py`.

**Cost.** With drift, the least RAM is 2,060 bytes in place of 1,280, and the longest plan on the default node is 624 bytes shorter.
