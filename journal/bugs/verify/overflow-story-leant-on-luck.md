# The story of a sum that overflows its path depended on which wave came first

**How it showed.** After a change to the air, the burst's first round no longer overflowed, and the story was made to accept either of two rounds.

**Found by.** An independent check of changed tests.

**Cause.** A gauge's tuple is held until it has met both probes. The node where they meet gets two waves of two gauges each, and one of those covers the dry probe. If that one comes first, its gauges
are dropped, and the other fits. In the first round the other wave now lost a frame, and came second. The system was right either way.

**Fix.** The story cuts the dry probe's link for the first 0.8 s of that round, so its branch comes last. It again demands the overflow, and the readings, of the first round.

**Test.** `tests/stories/test_path_join.py::test_a_sum_overflows_its_path_in_a_burst_and_after_the_storm_is_joined_in_the_mesh_again`.

**Cost.** None.

**Tried and failed.** Nothing.
