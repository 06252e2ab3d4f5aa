# One link that failed by chance had a whole district called unreachable

**How it showed.** In a storm too large for the air, with no fault, revisions named late sources as `unreachable`.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The base gave up its only neighbour after seven lost tries, and heard it again a moment later. Every node
behind it was remembered as having been out of reach.

**Fix.** That counts only once it has lasted for longer than it takes to give a neighbour up.

**Test.** `tests/stories/test_faults.py::test_a_storm_too_large_for_the_air_is_reported_on_time_as_late_and_completed_afterwards`,
which met that chance once [late waves](late-wave-is-lost.md) were mended.

**Cost.** A source that was away for under about three seconds, and then misses its deadline, is called `late`.
