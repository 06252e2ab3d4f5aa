# A base that restarted believed a clock that had leapt back

**How it showed.** The clock was set back by 180 s, which the running base ignored. After a restart it confirmed a table and a drop: five windows that had ended took the new table, and 17 of the dropped query never came.

**Found by.** An independent check of the operator's tools.

**Cause.** A start took the earlier of the clock and the uptime, and only a clock that was ahead gave any doubt.

**Fix.** Until two clocks have agreed, any that says that it is later gives doubt: the uptime, a standby's last sight of the log, or a gateway. A gateway and the uptime together outvote the machine's clock.

**Test.** The last two tests of `tests/service/test_clock.py`.

**Cost.** With no NTP, a base whose only gateway has a fast clock answers changes with 503 after a start.
