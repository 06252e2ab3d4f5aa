# A dormant source behind a relay that had come back was not fetched for 994 s

**How it showed.** A relay slept for 20 minutes, and a shower made three windows need the probe behind it. When the relay woke, neither had anything
to say, and the windows stayed incomplete for far longer than 600 s.

**Found by.** The audit of `fc189c9`.

**Cause.** Only a source that was owing was tried every 200 s. The probe could not be tried, and the relay owed nothing, so it was tried ever more rarely.

**Fix.** Whatever lies in the way owes too: each silent node at the edge of an area that holds an awaited source is tried every 200 s.

**Test.** `tests/stories/test_silent_returns.py::test_a_dormant_probe_is_fetched_when_the_relay_in_its_way_returns`

**Cost.** One probe in 200 s for each such node, for as long as a window waits.
