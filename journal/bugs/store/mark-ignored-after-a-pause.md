# A source that is asked just after a pause takes back what it had vouched for

**How it showed.** A source paused just after a window, the store lost that window, and the source was asked again before its next tick. The window had been complete, and came again as incomplete, with the source named as `hole`.

**Found by.** An independent check of [the mark](../answers/crash-takes-back-a-word.md).

**Cause.** After a pause the mark became a blank tick only at the next tick. Until then the log was read without it, so the hole began at the last tick.

**Fix.** `Log.vouch` begins as `Log.append` does: a mark that is more than a period old becomes a blank tick. The next tick would have done just that, so the flash ends up the same.

**Test.** `tests/node/test_log.py::test_it_does_between_a_pause_and_the_next_tick`

**Cost.** None in writes. No message has changed, but a hole that is reported in that moment begins later.

**Tried and failed.** Nothing.
