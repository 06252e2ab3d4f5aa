# A restored base sent the broker its whole backlog again

**How it showed.** A backup was taken while the broker was away. The broker then took the backlog, and got all of it again after a restore.

**Found by.** An independent check.

**Cause.** The cursor went back with the folder, and only the broker knew better.

**Fix.** While it works off a backlog, the base leaves its cursor in a retained message. One that starts with a backlog of over 100 reads it first.

**Test.** `tests/serve/test_mqtt.py::test_a_backlog_that_was_sent_after_a_backup_is_not_sent_again`

**Cost.** One more topic. Where the broker refuses it, the repeats remain. A broker that never answers a subscription costs such a start 5 s.

**Tried and failed.** `0705a57f` put the message under the prefix, which such a broker allows. The consumer of `PREFIX/#` took it for a report, and failed. At QoS 1, a broker that hangs up on it would have held up all reports, so that was not built.

**With a gateway.** A deployment also commits those numbers, and its receipt takes them to the gateways. A base that starts with a backlog holds it while it waits for a gateway, for up to 20 s, and looks again after each 100 reports. The test is `tests/service/test_broker_receipts.py`.
That costs a commit, and a write of each gateway's flash, for each 100 reports of a backlog. The receipt has one more part, which is the first to go if it lacks room.

**Still open.** Let the broker take reports and nothing else, and the wires be down. In one history the disk is lost just after the backup. In the other the backlog is sent first. The restored base has the same folder and hears the same in both, and must send the backlog in the first.
