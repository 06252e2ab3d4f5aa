# After a wipe, an export lacked a stand-in and did not say so

**How it showed.** A program asked again for as long as the answer had `Meshjoin-Fetching`. Its last answer had no such header, and called a window `unreported`: 7 of 18 windows, with three such programs.

**Found by.** An independent check of [the fix before](wipe-waits-for-a-reader.md), on real processes.

**Cause.** The export read the stand-ins, and only then looked whether any was lacking. One that was committed in between was in neither. Nor did the header count the windows that were still to come afresh.

**Fix.** It looks first, and counts the windows that the wipe left open too.

**Test.** `tests/serve/test_arrears.py::test_an_export_that_lacks_a_stand_in_says_so_though_that_is_made_meanwhile`, and the next.

**Cost.** None.
