# Reports that the MQTT broker refused were counted as delivered

**How it showed.** The broker's access list lacked the topic for 250 s. Eight reports never reached a persistent
subscriber, the backlog was 0, and the run exited 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** In MQTT 3.1.1 a broker acknowledges what it refuses.

**Fix.** The base speaks MQTT 5 and reads the reason code. A refused report is logged and sent again. Reports go one at
a time, or a later one could overtake it, and a consumer would then take `follows` for a sign of loss.

**Test.** `tests/serve/test_mqtt.py::test_a_report_that_the_broker_refuses_waits_and_is_not_overtaken`. The first test
of that file waited for the cursor's file, which exists from the start. It now waits until the cursor has moved.

**Cost.** A broker that speaks only 3.1.1 gets nothing: the log says so, and the backlog grows. A topic that is refused holds up all the others.
Each report takes a round trip. An independent tester found that 378 revisions held up new windows for 74 s, with the broker 200 ms away
(`test_a_backlog_does_not_take_a_round_trip_for_each_report`, expected to fail).

**Tried and failed.** Sending many at once on topics that the broker had already accepted. That took the 74 s to 2. But when the access list changed, five reports
overtook a refused one, and a consumer that applied the rules on `id` and `follows` lost them for good. That is worse, so it was undone.

Nor would QoS 2 help in general: MQTT 5 lets a broker pass a message on before it is released. A broker that will refuse a report looks like one that will take it, until its answer comes.
So while reports keep their order, each takes a round trip. A second reading agreed, also for a run of reports on one topic: a quota or a limit on size refuses one, and takes the next.
