# `verify` said that a frame came from a radio that was off

**How it showed.** In one sound run, the base's last frame began in the millisecond of a kill, 9 s after an earlier outage had ended.

**Found by.** An independent check of the promises.

**Cause.** A radio counted as surely off if it was off at three moments: then, one slack before and one after.

**Fix.** It must be off for that whole span.

**Test.** `tests/verify/test_outages.py::test_a_radio_that_ran_between_two_outages_is_not_surely_off`

**Cost.** None.
