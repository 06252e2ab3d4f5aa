# No base could start on conda-forge's Python

**How it showed.** `serve` ended with a traceback: `socket` had no `TCP_NOTSENT_LOWAT`.

**Found by.** An independent check of the operator's tools.

**Cause.** Python has that name only if the headers that it was built with had.

**Fix.** Linux's number is used.

**Test.** `tests/serve/test_other_pythons.py`

**Cost.** None.
