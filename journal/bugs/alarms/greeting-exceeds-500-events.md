# A greeting had no bound

**How it showed.** A new webhook was sent 1,200 events at once, answered 413, and was told nothing.

**Found by.** An independent check, on real processes.

**Cause.** A greeting was built apart from the queue.

**Fix.** A new receiver's cursor begins at the oldest open alarm, and skips those that had ended when it was added. There is no other path.

**Test.** `tests/serve/test_callouts.py`: `test_a_greeting_is_of_bounded_size_and_has_nothing_of_what_is_over`.

**Cost.** None.

**Tried and failed.** Nothing.
