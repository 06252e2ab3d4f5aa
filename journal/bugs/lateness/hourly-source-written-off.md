# A gauge that speaks once an hour was written off, and never asked again

**How it showed.** It slept for 27 minutes across the end of an hour, and stayed excluded from that hour's total for far longer than 600 s after its return.

**Found by.** The audit of `fc189c9`.

**Cause.** A node that should speak unasked, and has been silent for 22 minutes, is GONE. Nothing was sent to it, as it would announce its return.
But this one had nothing to say until the next hour.

**Fix.** GONE now means only that no first report waits for the node. While a window or a question waits for it, or for a source behind it, the
backlog probes it every 200 s like any other. It is spared only if it spoke in every round, and no plan has come out since. A try that
meets another dead node on its way does not count.

**Test.** `tests/stories/test_silent_returns.py::test_a_gauge_that_speaks_once_an_hour_is_fetched_when_it_returns`,
`test_gauges_that_were_written_off_are_found_one_behind_the_other` and `test_a_try_that_meets_another_dead_node_on_its_way_does_not_count`.

**Cost.** A source that is dead for good, and still named, costs one probe in 200 s from the next change of the plan on, as a dormant one always did.
That is about 17 mJ at three hops. The inside of a lost district costs nothing.

**Tried and failed.** To spare none: in a mesh of eight, a dead gauge then cost 40% more energy, or 24% if it was tried every 450 s, and 20% is allowed.
