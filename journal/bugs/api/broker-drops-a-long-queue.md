# A consumer that was set up as the guide said lost reports after 12 minutes away

**How it showed.** 200 of 1,760 reports never came, and the run exited 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Mosquitto queues 1,000 messages by default, and acknowledges those that it drops. The guide promised that a persistent session would miss none. The base cannot see this.

**Fix.** [The guide](../../../docs/api.md#mqtt) gives the settings, says what a broker can still lose, and tells a consumer how to see a gap by `follows` and fill it from `/reports`. Writing the tests showed another such loss: mosquitto 2.0.11 with an access list queues nothing after a restart for a consumer that has not returned. That was a race in the tests that restart the broker, so only the test of refusals now has an access list.

**Test.** `tests/serve/test_mqtt.py::test_a_broker_that_is_set_up_as_the_guide_says_keeps_a_long_absences_reports` takes its queue limit from the guide. The test after it fills a real gap.

**Cost.** A queue with no limit grows for a consumer that never returns.

**Tried and failed.** Nothing.

**Independent check.** The request that the guide advised for a gap left a cursor for good, so a later wipe repeated every window since. It now advises a passing reader that leaves.
`tests/serve/test_places.py::test_a_subscriber_that_fills_a_gap_as_the_guide_says_leaves_no_cursor` makes the requests that the guide names.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
