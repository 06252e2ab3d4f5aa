# After a new `commissioned`, a standby's exports lacked all before that date

**How it showed.** Both standbys answered 200 with no rows, where the active base had 52.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** Only a base that took over read the first warm-up from its store. So [the earlier fix](new-season-empties-exports.md) missed the standbys.

**Fix.** A standby reads it as it follows.

**Test.** `test_a_standby_knows_when_the_first_season_began_so_that_its_exports_reach_back`

**Cost.** None.
