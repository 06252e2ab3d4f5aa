# Reports that the MQTT broker refused were counted as delivered

**How it showed.** The broker's access list lacked the topic for 250 s. Eight reports never reached a persistent
subscriber, the backlog was 0, and the run exited 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** In MQTT 3.1.1 a broker acknowledges what it refuses.

**Fix.** The base speaks MQTT 5 and reads the reason code. A refused report is logged and sent again. A report goes alone until
its topic has been accepted, or a later one could overtake it, and a consumer would then take `follows` for a sign of loss.

**Test.** `tests/serve/test_mqtt.py::test_a_report_that_the_broker_refuses_waits_and_is_not_overtaken`. The first test
of that file waited for the cursor's file, which exists from the start. It now waits until the cursor has moved.

**Cost.** A broker that speaks only 3.1.1 gets nothing: the log says so, and the backlog grows. A topic that is refused holds up all the others.
If the broker stops accepting one topic in mid-batch, others may arrive before it once, and then again in order.

**Tried and failed.** Sending every report alone. An independent tester found that 378 revisions then held up new windows for 74 s, with the broker 200 ms away
(`test_a_backlog_does_not_take_a_round_trip_for_each_report`).
