# Changes were backdated after an outage

**How it showed.** A base was down for 200 s, and came back before its gateway. A table and a drop were dated to its last commit. Seven windows that had ended came complete and empty under the later threshold.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** A starting base doubts its machine's clock until a gateway speaks, and meanwhile counts on from its last commit. That is safe for reports, which only wait, but changes were dated by it too.

**Fix.** The doubt is now rarer, and nothing that decides a window is dated by it.

- The store keeps when the machine booted. A restart within one boot knows from the uptime how long it was away.
- A clock that the kernel reports as synchronised by NTP is believed. Booting, or setting the clock by hand, ends that state.
- With neither, and no gateway, a change to a query, table, rule, question or the fleet gets 503 with the reason.

The first two also keep reports on time after a restart with no gateway.

**Test.** `tests/service/test_doubted_time.py` and `test_clock.py`. The kernel's answer is made up in them, as no time server was at hand.

**Cost.** A base that has booted with no gateway and no NTP takes no such change, and its reports are late, until it has one. Acts on alarms, receivers, layers and users still go through then, and bear its lagging time. Each start commits one more row.

**Tried and failed.** Dating changes by the later of the two times was rejected on paper: a clock that is a year ahead would put them off for a year, and the base would then refuse to start.
