# FEWS was told to add up totals that overlap

**How it showed.** An hourly total that advances by 15 minutes was exported as `accumulative`, so 504 mm added up to 2,016.

**Cause.** The type went by the column alone. An `accumulative` value is what has fallen since the event before, which is true only of windows that do not overlap.

**Fix.** A total in hopping windows is `instantaneous`: the state of a running total at that moment. FEWS itself has still not read an export.

**Test.** `test_totals_of_windows_that_overlap_are_not_to_be_added_up`

**Cost.** An import that maps such a series to an accumulative parameter must be changed.
