# A retired gauge lost its rows if those that stayed shared one threshold

**How it showed.** A join tested each probe against its gauge's threshold. The one gauge with another threshold was retired, and left on. Its window had none of its rows, for good, with no fault.

**Found by.** An independent check. Looking for the same mistake found a second case: under a condition that no node can test, the leaver had been in the farthest pair.

**Cause.** A leaver's rows count only if it changes nothing for the others. That was judged by the form of the two blocks, part by part. With one threshold left, the test becomes the probe's own, where it had been joint. With a shorter reach, fewer stations are paired needlessly.

**Fix.** The whole predicate is compared, for each pair. A partner's word serves the leaver only if its own predicate and its digests are the same for both. Otherwise the mesh runs one more fragment, which pairs nobody and [holds](lost-partner-takes-a-leaver.md) those partners' digests as the leaver needs them. If those would not fit a node, the base joins that block until the leaver's windows are over. A block of matches may gain needless pairs, which are proved with the leaver's.

**Test.** `tests/stories/test_leavers.py::test_a_leaver_keeps_its_rows_though_those_that_stay_share_one_threshold`, and the one after it. All 13 cases failed. From seed 50,000, [the combinations](../../decisions/combinations.md) draw such joins.

**Cost.** That fragment's bytes, only after such a retirement. They were not measured.
