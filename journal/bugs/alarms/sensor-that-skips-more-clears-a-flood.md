# A sensor that had always skipped, and skipped twice as much in a flood, gave the all-clear

**How it showed.** It had lacked one sample of six, and went on to lack two. The total fell short, and the alarm cleared.

**Found by.** Reading what [the fix for skips](short-lapse-clears-a-flood.md#what-is-left) left, and then a test.

**Cause.** A window had a skip or had none, so only a sensor that *began* to skip in the flood was doubted.

**Fix.** Where the base has all of a source's readings, it counts the skips. A source is doubted too while each window has twice as many as the worst before, if that began in the flood. Four windows must have been counted first.

**Test.** `tests/stories/test_skips.py`: `test_a_sensor_that_has_always_skipped_and_skips_more_gives_no_all_clear`, and the next.

**Cost.** Such an alarm stays unknown while that lasts in the rain. No frame changes, and findings keep four more numbers for each source that skips.

The rule alone was run on 200 drawn floods for each row: 20 gauges, a steady 2% of skips, endless drizzle. These are the mean windows until the all-clear, cut off at 200.

| samples in a window | windows before the flood | before | with a baseline of one window | of four |
|---|---|---|---|---|
| 60 | 1 | 12.2 and 12.0 | 12.2 | 12.0 |
| 360 | 1 | 15.1 and 18.1 | **24.3** | 18.1 |
| 360 | 50 | 12.4 and 18.9 | 12.4 | 18.9 |

The two forms had different draws, so "before" has a figure for each. With 360 samples a few floods reach the cut-off under the old rule too: one gauge had a window with no skip in the flood, and seldom has another.

## What is left

`skipping-sensor-clears-a-flood`. A sensor that skips less than twice as much, or more and more by degrees, is still believed. In hopping windows any rise is by degrees. A lower threshold would hold steady sensors, whose counts vary by chance.
So is one whose total is made in the mesh, as it tells only of a pane's last skip. `6b5d9685` counted those too, but a change of plan could then pass for a doubling, and keep an alarm open through any drizzle.
`bddc8233` had sources tell of every skip. That puts about 5 bytes on each link for each, and its effect on the large trials was not measured, so it was left out.
