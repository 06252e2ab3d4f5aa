# A client's place lapsed as soon as it was taken

**How it showed.** `test_a_client_that_has_gone_brings_back_no_window_for_the_others[silent]` failed once in CI: the client's place never appeared. With the service's look at the clock slowed from 0.1 to 2.5 s, it failed at once.

**Found by.** CI.

**Cause.** A request was dated by the service's last look at the mesh's clock, and not by the clock. If the clock had since moved on by more than a place is held, the next look released the place of a client that had only just spoken.
In a live run, that takes a service that is held up for an hour of mesh time, as by a disk that hangs. A wipe could then skip that client's windows.

**Fix.** A request reads the clock, and the cursors' time never goes back.

**Test.** `test_silence_counts_from_the_request_however_long_ago_the_service_looked_at_the_clock` in `tests/serve/test_places.py`. The test that failed is unchanged, and now passes with the slow look too.

**Cost.** Each request for reports goes through the places once.

**Tried and failed.** Nothing.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
