# Temporary tokens outlive a restart of several bases (open)

**How it showed.** One that was taken before all the bases were restarted is still accepted.

**Found by.** Reading. The manual admits it.

**Cause.** Clients take them from base to base, so every folder has the same, for good.

**Fix.** None.

**Test.** `tests/standby/test_two_bases.py::test_a_temporary_token_ends_once_all_the_bases_have_been_restarted`, which is expected to fail.

**Cost.** None.

**Tried and failed.** Two designs were weighed, and neither was built. With a token for each base, a console that has only a temporary one would be signed out by a failover. One shared token that is renewed once all bases have stopped would hardly ever be renewed, and whoever takes a stopped base's port could still use it at the others.
