# `meshjoin verify` failed a deployment whose operator had taken a query out of `queries.sql`

**How it showed.** A query was added to that file, ran, was dropped and was taken out again. The verdict then wanted a request for its text.

**Found by.** An independent check of [the fix for deployments](verifier-excuses.md).

**Cause.** The verifier read the file as it is now.

**Fix.** Each start adds the file's new names to the store's state `given queries`, and the verifier reads those too.

**Test.** `tests/service/test_verified_requests.py`

**Cost.** One small commit at a start that finds a new name. A name that left the file under an earlier release is still blamed, unless the scenario has it.
