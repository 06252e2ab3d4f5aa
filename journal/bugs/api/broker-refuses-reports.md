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
So with such a broker, while reports keep their order, each takes a round trip. A second reading agreed, also for a run of reports on one topic: a quota or a limit on size refuses one, and takes the next.

## Two phases, where the broker allows

**Tried, and kept out** (`e74870be`). Mosquitto holds a message of QoS 2 back until it is released. So a backlog went over a second connection, which offered as many reports as the broker allows,
released those before the first refusal, and ended its session to discard the rest. Each connection first tested the broker, with an unreleased message under `meshjoin-cursors/`. Whatever was left went one at a time.

378 messages went to mosquitto 2.0.11, 200 ms away, once for each row. One at a time they need 76 s. In every row the subscriber got just those that were counted as sent, in order.

| the broker | sent in two phases | took |
|---|---|---|
| as it comes, with 20 in flight | 378 | 11 s |
| has no limit in flight | 378 | 4.5 s |
| refuses the 131st, for its topic or its size | 130 | 4.4 s |
| hangs up on the 131st | 120 | 14 s |
| is cut off on the way | 40 | 1.8 s |
| allows 2,000 bytes in flight | 5 | 1.1 s |
| refuses the cursors' topic | 0 | 5.2 s lost |
| has no QoS 2 | 0 | 0.2 s lost |

The tests of MQTT held with it, and the expected failure passed. It is not sure enough to replace a slow delivery that is right:

- Only mosquitto was tried. The test of a broker rests on one message overtaking another. A cluster that passes messages on at once, but by different ways, could pass it, and a refused report would then be overtaken.
- Paho releases every message by itself, and ignores a refusal at QoS 2. The attempt overrides its private methods.
- It needs a second client id, and a consumer that subscribes at QoS 2 would get a backlog at QoS 2. The manual promises QoS 1.
- A base that has been superseded would notice once in 100 reports, and not before each.
