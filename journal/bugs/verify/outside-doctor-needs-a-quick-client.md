# The outside test failed whenever the client that downloads rows was slow

**How it showed.** `test_so_too_with_summaries_and_a_base_that_is_rolled_back` failed now and then, with "the checker did not notice when we spoil reports that were later lost". Nothing was wrong in the system.

**Found by.** The audit of `fc189c9`.

**Cause.** That doctor doubled the rows of lost reports, but only rows that had been downloaded. A client that was 200 s behind had none, so the doctor changed nothing. Another doctor could likewise pick a total whose excluded nodes had saved no reading.

**Fix.** The first plants a false row whether or not rows were fetched, and puts the counts right, so that only the truth can tell. The second picks a total that lacks a saved reading. Every doctor must change the record.

**Test.** `tests/outside/test_promises.py::test_so_too_with_summaries_and_a_base_that_is_rolled_back` now also doctors its record as a slow client would have left it.

**Cost.** None.

**Independent check.** Read beside the old doctors. Each still has to be noticed under the same promise, and now also has to change something. As strict.
