# A retired gauge's readings vanished from a join's last revision, unnamed

**How it showed.** Seed 70574 of `tests/support/combinations.py` had a false total, and a lacking row. The first report had been right.

**Found by.** Fresh seeds of those combinations.

**Cause.** The gauge was still on, and was asked for its digests. Its plan had a text of the old fleet, so it answered. The base took that for its word on every join of the plan, though it had no part in the new fleet's, and so had given nothing for those. Nothing passed for no match, in place of its log.

**Fix.** An answer speaks only for the joins in which its source has partners. Slices had that rule already.

**Test.** `test_a_leaver_that_gives_digests_for_an_old_text_has_said_nothing_for_a_new_one`

**Cost.** None.
