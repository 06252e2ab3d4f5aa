# A base whose loop spun stayed active for two minutes

**How it showed.** The manual admitted it. That is twice the deadline.

**Found by.** Reading.

**Cause.** A spin cannot be told from long work, which a successor would have to do again, so the one limit was long.

**Fix.** The limit is 20 s. A base that reaches it leaves its successor twice as long, for ten minutes. One that ends a long turn allows twice that from then on. So long work is done in the end, which over two minutes it never was. A window that is already near its deadline when the spin begins is still late, and `status` still counts too few while old windows are read back.

**Test.** `tests/standby/test_follower.py::test_a_loop_that_spins_is_superseded_well_within_the_deadline`

**Cost.** The first honest turn of over 24 s causes a failover, and is done again. It was not tried on a large mesh.

**Tried and failed.** Nothing.
