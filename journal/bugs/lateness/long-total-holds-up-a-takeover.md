# After a start, a total of days held up every query while its panes were read

**How it showed.** The known issues admitted it, as a part of `takeover-before-a-long-window`. With standbys, a turn of 24 s is also a failover.

**Found by.** Reading.

**Cause.** All the panes were read in one turn of the loop.

**Fix.** They are read a record at a time, and only that query waits. Its own window can still be late.

**Test.** `tests/base/results/test_reload.py::test_nor_does_a_total_of_days_whose_panes_are_still_being_read`

**Cost.** The compressed records are in memory while they are read.

**Found on the way.** Until the panes were read, word of their time was dropped as too old. A dead sensor could then be left out of `no_reading`. It is now kept from the start (the next test).
