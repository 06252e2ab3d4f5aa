# A changed rule did not judge the newest window

**How it showed.** `raise_after` was lowered from 3 to 1 with 80 mm in the newest window, and no alarm came.

**Found by.** An independent check, on real processes.

**Cause.** A window that had a finding counted as judged.

**Fix.** A changed rule always judges it, and a match is news until it has an alarm. Places that are unknown there are weighed by their earlier matches.

**Test.** `tests/serve/test_alarm_spells.py`: `test_a_changed_rule_judges_the_newest_window_at_once`, `test_a_changed_rule_counts_the_matches_of_a_place_that_has_since_been_cut_off`, `test_a_rule_that_is_changed_during_a_pause_judges_no_stale_window`.

**Cost.** None.

**Tried and failed.** Nothing.
