# A request found the store damaged, and the run went on and exited with 0

**How it showed.** One bit of `reports_by_query` was flipped. `/reports?query=` gave 500 with no reason, and nothing else told of it.

**Found by.** An independent tester of [the fix before](damaged-index-repeats-windows.md).

**Cause.** Only damage that the base's loop or the service's own threads met was a failure of the base.

**Fix.** The answer says that the store is damaged. The service then fails, and the base with it, so the run prints what to do and exits with an error.

**Test.** `tests/serve/test_bad_news.py::test_damage_that_only_a_request_finds_ends_the_service`

**Cost.** Each such request restarts the base, and the tenth failure ends the run. Damage that nobody reads is still found only by `--resume`.

**Tried and failed.** Nothing.
