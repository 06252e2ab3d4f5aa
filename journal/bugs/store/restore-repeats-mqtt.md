# A restored base sent the broker its whole backlog again

**How it showed.** A backup was taken while the broker was away. The broker then took the backlog, and got all of it again after a restore.

**Found by.** An independent check.

**Cause.** The cursor went back with the folder, and only the broker knew better.

**Fix.** While it works off a backlog, the base leaves its cursor in a retained message. One that starts with a backlog of over 100 reads it first.

**Test.** `tests/serve/test_mqtt.py::test_a_backlog_that_was_sent_after_a_backup_is_not_sent_again`

**Cost.** One more topic. Where the broker refuses it, the repeats remain. A broker that never answers a subscription costs such a start 5 s.

**Tried and failed.** Under the prefix, the message would have reached every consumer of `PREFIX/#`. At QoS 1, a broker that hangs up on it would have held up all reports. Neither was built.
