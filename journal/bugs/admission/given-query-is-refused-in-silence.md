# `serve` said nothing when it refused a query of `queries.sql`

**How it showed.** A mistyped column left a deployment running without that query. Only `query list` had the reason.

**Found by.** An independent check, as a lead.

**Cause.** A refusal goes to the client that asked, and these queries have none.

**Fix.** The base logs the name and the reason as it refuses one at a start.

**Test.** `tests/service/test_given_queries.py`

**Cost.** None.
