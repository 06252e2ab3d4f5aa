# A second restart after days of outage forgot the old incomplete windows

**How it showed.** In a story, a window from before a long outage was never revised, though its source came back with the readings.

**Found by.** An independent tester of the core, by reading.

**Cause.** A start looks back a log's length from the last report, and to the oldest window that the base has noted as held. While it reloads, it reports new windows and notes nothing. So a start in that time looked back only from those.

**Fix.** Before its first report, a base notes how far it has itself looked back.

**Test.** `tests/base/results/test_reload.py::test_a_second_restart_after_a_long_outage_forgets_no_old_window`

**Cost.** Two more small commits in a start.

**Tried and failed.** Nothing.
