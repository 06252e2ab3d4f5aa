# The test of the demo's joins depended on which routes were drawn

**How it showed.** CI failed once, at `89b633a7`: a run of 30 real processes had `joined_in_mesh` of 0.

**Found by.** CI.

**Cause.** The test was wrong. A pair is joined in the mesh only if its two routes meet before the base. On that map the nine pairs that match are a hop or two from a base with many neighbours, and a real run draws its losses, and so its routes, anew. In 140 simulated seeds the share ran from 6% upwards, no pair was joined in every one, and 11 seeds joined only one pair, of four different ones. Seed 245 joins none, and every pair once the base is moved as below.

**Fix.** The base is moved to where it has one neighbour, so every pair has a relay in common. Twelve real runs of twelve then joined 100%.

**Test.** `test_the_demo_shows_where_to_flag_being_joined_in_the_mesh`, with the same demands.

**Cost.** None.
