# A question about the past kept getting the same newest readings, and called the source late

**How it showed.** A gauge logged two hours of rain, rebooted once, and then read dry. A question about those hours lacked rows whose readings were
all in its log.

**Found by.** The audit of `fc189c9`.

**Cause.** The same as in [long-window-never-finished](long-window-never-finished.md): bounds on the newest stretch left the end of the request where
it was.

**Fix.** An answer that has to be cut is made again without the band.

**Test.** `tests/node/test_replies.py::test_to_ask_again_for_whatever_is_still_lacking_brings_every_reading_in_the_end`

**Cost.** In such a span, readings that could not have matched are fetched too.

**Independent check.** Its test fails without the fix. In questions about two hours with reboots in them, the requests worked back to the start. A
source with a reboot in the span can still be called late, which is the known issue `question-calls-hole-late`.
