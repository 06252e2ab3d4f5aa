# An old or failed reading passed for the present

**Found by.** An independent check, on real processes.

| name | how it showed | cause | fix |
|---|---|---|---|
| `returning-base-gives-an-all-clear-in-a-flood` | After an outage, a pause of eight minutes before cleared the alarm | The newest window that had a report passed for the newest | Nothing clears while the next window's report is past its deadline |
| `failed-sensor-is-believed-after-a-twitch` | A river of 3 m failed to 0, jumped to 0.6, and cleared | Any jump the other way counted as coming back | It must come within a step of the last good reading, or pass it |
| `sensor-that-failed-just-before-is-believed` | A catchment cleared, with one river stuck at 0 since before the alarm | Jumps were looked for only from the alarm's first window | Where a place has several sources, from 120 periods earlier, and further back while the readings are flat, up to a day |

To wait for every window that has ended was rejected: where reports lag by more than their advance, as beside a silent node, no alarm would ever clear.

**Test.** The first three of `tests/stories/test_believed_readings.py`.

**Cost.** A base that is late clears nothing until it has caught up. A failed sensor that is mended after its river has fallen stays unknown until it is withdrawn. With a `step`, a place of several sources fetches at least 120 more readings of each.
