# `verify` called a run inexact if a query read no sensor table

**How it showed.** `SELECT count(*) FROM nodes` was admitted and rightly answered, and `verify` said that it had no true answer. An independent check found it.

**Found by.** An independent check.

**Cause.** The verifier refused to work out the truth of such a query, though the engine takes it.

**Fix.** The rule is deleted. Such a query is judged like any other.

**Test.** `tests/verify/test_static_queries.py`

**Cost.** None.

**Independent check.** Read: the rule that went was a false alarm, and the test shows that wrong rows of such a query are caught. As strict.
