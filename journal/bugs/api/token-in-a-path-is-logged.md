# A token in a request's path or body was written to the logs

**How it showed.** The console's link was opened with its `#` escaped, as a mail program may leave it. The token was then in `service.jsonl`, which other users can read.

**Found by.** An independent check of the promises (P48).

**Cause.** The path and the body were logged as they came.

**Fix.** The run's four tokens are struck from both, and from the client's address. A request with one in its address or its body is refused with 400.

**Test.** `test_a_token_that_is_sent_in_a_path_or_a_body_is_in_no_log` and the next, in `tests/serve/test_bad_news.py`.

**Cost.** None.

**Independent check.** Striking them from the logs was not enough: one in SQL or in a reader's name was stored, and one in `X-Forwarded-For` was logged. Hence the refusal. A second check got one into a table's name, which is now refused too. A token that its holder disguises on purpose is not recognised.
