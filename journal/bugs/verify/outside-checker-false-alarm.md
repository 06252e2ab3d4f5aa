# The outside checker found broken promises in an honest record

**How it showed.** If the base was rolled back just after it had published, a report "had changed", or a query's windows were "not the owed ones".

**Found by.** The audit of `fc189c9`.

**Cause.** Only the streams told the checker which reports a store had lost. One that had been downloaded and not yet streamed looked like a kept report that could not be read again. And if the watcher of one query was ahead of the others, the chain of `follows` broke, and its reports were judged as a history of their own.

**Fix.** The client that downloads notes each page that it is given, and the lost histories are built from all that any client saw. A report that follows one which nobody saw comes after the newest that somebody did. So more lost reports are judged than before, and none fewer.

**Test.** `tests/outside/test_promises.py::test_so_too_with_summaries_and_a_base_that_is_rolled_back` judges its record again with the streams cut short, in both ways.

**Cost.** None.

**Independent check.** Read beside the old checker. Every report that counted as lost still does, and those that were only listed are judged too. A history is bridged only over reports that no client saw. As strict.
