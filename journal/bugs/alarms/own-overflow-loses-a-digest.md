# A digest was cut short, or never got through, if Apprise had its own way with long messages

**How it showed.** A service that truncates by default named 11 of 20 alarms, and that counted as delivered. With `overflow=split` in its address, a service that limits its rate got the first parts for ever.

**Found by.** An independent check, on real processes.

**Cause.** The base split a digest, and kept track of its parts, only if Apprise would have sent it whole.

**Fix.** It does so too where Apprise would split or truncate.

**Test.** `tests/serve/test_callouts.py`: `test_a_service_that_takes_two_parts_at_a_time_gets_the_whole_digest_once`.

**Cost.** None. `overflow=truncate` in an address is overruled. Apprise still cuts a desktop's pop-up to a few lines.
