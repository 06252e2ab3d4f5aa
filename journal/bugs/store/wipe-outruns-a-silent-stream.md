# A wipe took old windows from a client that had never said how far it had read

**How it showed.** A client followed one long stream, and the store was wiped. Of the windows that it had been sent, only the last 5,000 came again, as far back as the mesh's last 300,000 readings.

**Found by.** The design [admitted it](wipe-trusts-what-was-sent.md).

**Cause.** Beyond those bounds, a report counted as read once it had been sent, so that new windows would not be late.

**Fix.** What was sent counts for nothing, and is no longer noted. Both bounds are gone, with two parts of `clients.cursor` and a message between processes for each batch of reports.

**Test.** `tests/stories/test_wiped_readers.py::test_a_client_that_has_long_been_silent_misses_no_window`. The expected failure had lowered the two constants, so it was replaced by one that passes their real values.
It was also played once on a simulated gauge with ten queries: all of over 5,400 windows came again, in order. That took 146 s, and is not in the suite.

**Cost.** After a wipe, new windows wait behind all that such a client has not confirmed, as far back as the logs. That may be hours on a large mesh, and was not measured. It is part of `departed-reader-is-owed-everything`.

**Tried and failed.** Nothing.
