# A standby showed the old fleet after a change had been confirmed

**How it showed.** For some tenths of a second, `GET /deployment` lacked a new node, and its export got 404.

**Found by.** An independent check, on real processes.

**Cause.** The barrier waited for the store. An API process took the fleet from its base's news, which come later.

**Fix.** When the barrier finds that the catalog has changed, the API process reads the fleet from the store, and then forgets its shared answers. News of an older fleet are ignored.

**Test.** `tests/standby/test_two_bases.py::test_a_standby_that_was_a_moment_behind_shows_a_node_that_has_been_confirmed`

**Cost.** One more read of the catalog in each API process after a change.

**Tried and failed.** Nothing.
