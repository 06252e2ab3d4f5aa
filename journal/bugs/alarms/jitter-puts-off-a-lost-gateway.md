# The alarm of a lost gateway could come a whole round late

**How it showed.** [The case of a hung gateway](hung-gateway-counts-as-working.md) had no alarm after 150 s, in one run of four. The others had it after 116 s.

**Found by.** Running the release's cases again.

**Cause.** By reading, since that run kept no trace: gateways are checked once a round, and two checks on the wall clock can be a few milliseconds short of a minute apart.

**Fix.** A second is allowed for that.

**Test.** `tests/base/test_peer_alarms.py`.

**Cost.** None.
