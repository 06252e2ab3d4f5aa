# Retiring one gauge kept other places' alarms open for good

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** The query was a union of two tables, or a join of their totals by catchment. The reason given was false: that no source was read for the place.

**Found by.** An independent check, on real processes.

**Cause.** Such rows are not traced, so the keeper guessed. It took any lost node of another kind for a partner, and knew a static column only by its own name.

**Fix.** It knows which columns keep stations apart in those two forms, through aliases. Where it must still guess, the reason says that the place *may* need the lost source. To follow aliases in every form was rejected: a total that is joined to another catchment's would get a false all-clear.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_gauge_that_is_retired_elsewhere_keeps_only_its_own_place_unknown`.

**Cost.** None.

**Still open.** Other forms, such as a place from the far side of a `LEFT JOIN`, are still guessed at, on the safe side. A test of that is expected to fail.
[Made-up floods](missing-threshold-clears-a-flood.md) cannot settle it. They can show that a place still matches without the lost source, but not that the real flood did not rest on it.
An attempt (`ae982fbf`) let such a match outweigh the guess. This bug's test then held, but a place whose only wet gauge was retired got the all-clear, as a dry one beside it could have matched. It was rejected, and `test_a_far_side_place_whose_only_wet_gauge_is_retired_gets_no_all_clear` guards against it.
