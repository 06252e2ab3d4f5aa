# No standby took over from a base that had lost only its gateways

**How it showed.** A gateway that reached only the standby was never served.

**Found by.** Reading.

**Cause.** A takeover went by heartbeats alone.

**Fix.** Each base announces which gateways reach it. The active one resigns after four announcements in a row of a standby that has more, and a standby with fewer leaves that one 2 s to go first. A gateway that is refused for its epoch counts too, or the bases would take turns for ever. On real processes, the standby had taken over 5 s after the sessions ended, in both handovers that were read.

**Test.** `tests/standby/test_two_bases.py::test_the_base_that_the_gateway_reaches_takes_over_from_one_that_it_does_not` and `tests/standby/test_handover.py`

**Cost.** One more read of etcd a second. Gateways are only counted, so a base does not make way for one that has as many others.

**Tried and failed.** Nothing.
