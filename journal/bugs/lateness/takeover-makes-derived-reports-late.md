# A takeover near a deadline makes derived reports late

**How it showed.** All wires were silent from just before a window's end, and the active machine was killed 48 s after it. With 900 nodes, at a load of 55 on 32 cores, ordinary first reports came at 56.1 s, a query over them at 58.0, and one over that at 59.3, which was read at 60.4.
At a load of 70 to 120 the last were read at 61.6 s.

**Found by.** An independent check.

**Cause.** The reserve of 10 s is the same for every query. The lease and the takeover use 6 to 8 s of it, and each level of derived queries then took 1.2 to 1.9 s. Why a level takes so long was not traced.

**Fix.** None: it is listed as `takeover-makes-derived-reports-late`. An input could stop waiting sooner for each level above it. That was not tried.

**Test.** `tests/base/test_beliefs.py::test_two_levels_of_derived_queries_are_on_time_though_the_base_fails_near_a_deadline`, which is expected to fail. It puts those delays into virtual time.
