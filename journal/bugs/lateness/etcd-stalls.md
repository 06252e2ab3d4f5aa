# The client made a slow etcd slower

**How it showed.** In one drill on a loaded machine, calls to etcd timed out for 76 s.

**Found by.** The drill.

**Cause.** That stall was not traced. One cause was found by stopping all three members for 0.7 s at a time, with 4 ms in between: each answer set the timeout back to 0.5 s, so the next call was again given up and repeated up to six times.

**Fix.** The timeout follows the last answers' delay, and falls by a fifth with each quick one. In 40 s, one run each, 17 writes were answered where 3 had been. With stops of 1.5 s, 7 where 2 had been. A machine that starves etcd still makes windows late, so this stays a known issue.

**Test.** `tests/standby/test_etcd.py`. `test_follower.py::test_a_commit_is_confirmed_within_the_deadline_while_etcd_gives_no_answer` is expected to fail.

**Cost.** For some calls after a slow answer, a member that freezes is left later.

**Why no fix is possible.** In two histories the active base has no answer for over a minute.

1. The other two machines are starved, and it is still the active one. To be on time it must publish.
2. It is cut off, and one of the others has taken over and published that window. If it publishes too, one number has two reports, and the one that it has confirmed is lost when it rejoins.

It cannot tell them apart, so it waits in both.
