# One read that was held up froze a station's page

**Found by.** `test_the_notice_of_a_failed_fetch_goes_once_the_readings_have_come`, which failed once on a busy machine. The page showed readings of 18 minutes before, for the two minutes that the test waited.

**Cause.** The page rests ten times as long as its last read took, to spare the base. A read that a stall had held up for a quarter of a minute so stopped it for minutes. That this was the failure's cause is inferred: its log was not kept. A read that is made to seem slow gives the same frozen page.

**Fix.** It rests 15 s at most.

**Test.** `test_one_read_that_was_held_up_does_not_freeze_a_stations_page` in `tests/serve/test_console_freshness.py`.

**Cost.** A page whose reads take over 1.5 s asks more often than it did.
