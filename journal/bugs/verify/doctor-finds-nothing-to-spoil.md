# Dropping a record's revisions did not always break a promise

**How it showed.** `test_every_promise_is_kept_and_no_doctored_record_passes` failed once in five runs of the suite: the checker "did not notice when we never revise". The honest record kept every promise.

**Cause.** The test was wrong. Real timing decides whom the first reports name. In that record each such node had a hole, and may stay named.

**Fix.** The doctor still drops every revision. Only if that wrongs nobody, it also names a node that has no hole. The record that failed is now noticed, and four fresh ones pass.

**Independent check.** A first version added the name whenever no naming was wrong, which could have hidden a checker that misses exclusions and gaps. The second was found as strict as the old test, by reading.
