# A base that had been superseded still called its receivers

**Found by** [the check of the service](../../checks/2027-01-08-together.md), in reading what a frozen base does when it thaws.

**Cause.** A new message waits for a commit, which a superseded base cannot make. But a retry, and Alertmanager's repeat of all open alarms every 30 s, need none.
After a freeze of 30 s that repeat is due at once, and races the loop's discovery that its term is over. It reads a store from before the freeze.
Each alert is good for a day, and the active base resolves one only once. So an alarm that had cleared meanwhile would fire for another day.

| option | verdict |
|---|---|
| repeat the resolved alerts too | it heals any race, but only for Alertmanager, and after a false page |
| a short life for alerts | a base that has died would then give an all-clear |
| **ask etcd who is active before each call, as the MQTT publisher does** | chosen: one read for each message |

A freeze in the milliseconds between that answer and the call still lets one old message out, as does a network that holds it back. Only the receiver could fence that.

**Test:** `test_a_base_that_was_superseded_unawares_calls_nobody`, which fails without the fix.
