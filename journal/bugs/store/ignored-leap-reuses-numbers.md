# After a start with the clock ahead, a restore used numbers again and dropped a move

**How it showed.** A base started once with its date a day ahead, which it ignored. After a later restore, one id stood for two reports, a move never came back, and three restored bases were obeyed by no gateway.

**Found by.** An independent tester of the operator's tools.

**Cause.** Numbers were taken from that clock even once a gateway had refuted it, and then stopped jumping at starts. A version was read as a time. And only a lone base passed an epoch from the future.

**Fix.** Numbers follow the machine's clock only while it may be right. Each start goes on from the highest stored number, plus the time since the last commit. A base that passes an epoch skips that clock's numbers too. No time is read from a version that the gateway knows. One of several bases passes an epoch once etcd has confirmed that it is the active one.

**Test.** `tests/service/test_lost_fleet.py::test_numbers_that_a_wrong_clock_has_put_ahead_are_not_used_twice_and_overrule_no_move`, two in `tests/service/test_doubted_time.py`, and `tests/standby/test_follower.py::test_the_active_base_passes_the_epoch_of_a_clock_that_was_ahead_and_a_deposed_one_does_not`

**Cost.** A start opens its store once more.

**Tried and failed.** To take the epoch from the believed time would shut out a base that is restored after a boot, which believes the backup's. To add a doubted leap at each start would in the end pass 2^53.
