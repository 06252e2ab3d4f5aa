# Behind a proxy, temporary tokens were never renewed

**How it showed.** A proxy, such as a container's published port, takes every connection. A stopped base behind it counted as running, so the temporary tokens outlived a stop of all the bases. A stopped member of etcd never counted as away.

**Found by.** Reading, in an independent check.

**Cause.** Two probes took an open connection for a running program.

**Fix.** One probe serves both. It sends the first message of TLS, and whoever hangs up on that is not there. A proxy that stays silent for a second still looks like a frozen process, and counts as one.

**Test.** `tests/standby/test_gone_back.py::test_a_proxy_with_nothing_behind_it_does_not_pass_for_a_machine`

**Cost.** The probe of a frozen process takes a second.
