# A base whose loop spun stayed active for two minutes

**How it showed.** The manual admitted it. That is twice the deadline.

**Found by.** Reading.

**Cause.** A spin cannot be told from long work, which a successor would have to do again, so the one limit was long.

**Fix.** The limit is 20 s. A base that reaches it leaves its successor twice as long, for ten minutes. One that ends a long turn allows twice that from then on. So long work is done in the end, which over two minutes it never was. A window that is already near its deadline when the spin begins is still late, and `status` still counts too few while old windows are read back.

**Test.** `tests/standby/test_follower.py::test_a_loop_that_spins_is_superseded_well_within_the_deadline`. The next one, `test_a_loop_that_spins_is_superseded_within_the_time_that_windows_keep_in_reserve`, is expected to fail.

**Cost.** The first honest turn of over 24 s causes a failover, and is done again. It was not tried on a large mesh.

**Why it stays open.** Windows keep 10 s in reserve, and the lease takes 4, so the limit would have to be 6 s. But honest turns of 7.6 and 12 s [have been measured](../../decisions/bounded-turns.md) on a large, damaged mesh, and each would then cause a failover at the worst moment.
A reserve of 25 s would leave every window's sources half their time, all day, against a spin that has never been seen. Neither was built.
