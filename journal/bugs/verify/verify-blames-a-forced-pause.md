# `meshjoin verify` faulted the pause of a query that could not run on a returning change of the fleet

**How it showed.** A restored base took a lost change back from a gateway, and paused a query that objected to it. The verdict was `stops of q: 1, and audit.jsonl has requests for 0`.

**Found by.** An independent check, as a lead.

**Cause.** Every stop was taken for an operator's. This one is the base's own, so no request lies behind it.

**Fix.** A stop needs no request if it is dated as a change that was taken back, and its text has a reason, which no operator's stop gives it.

**Test.** `tests/verify/test_returned_changes.py::test_a_text_that_objects_to_it_is_stopped_with_no_request`. The next test shows that any other stop is still faulted.

**Cost.** The verifier takes the base's word that the text could not run, since it prices no query.
