# Sensors that sample a little off the grid emptied a battery within the season

**How it showed.** With samples up to 300 ms late and no fault, an admitted query drained a battery before the season's
end. With samples on time it lasted three times as long.

**Found by.** The audit of `fc189c9`.

**Cause.** Three readings were priced at 15 bits. Their times cost nothing only on the sampling grid, and off it the
three take 55.

**Fix.** History cannot show when samples come, so admission takes them all to be uneven (`planner/sizes.py`): 13 more
bits for a series and 7 for a reading, before its margin. Peaks, flags and totals carry no times, and cost what they
did. The planner and `explain` keep the old figures.

**Test.** `tests/planner/test_prices.py::test_readings_that_are_off_the_sampling_grid_are_priced_in_full`

**Cost.** Readings cost three times what they did at admission, also for sensors that keep perfect time. So a query that
ships much may now need the override, though it would have lasted.

**Tried and failed.** The full 16 and 9 bits, under a margin that is mostly for noise, refused the preset `crosscheck`.
With 10 and 5.5, 3 of 30 drawn meshes with uneven samples drew more than their price.

**Independent check.** No [drawn workload](../../checks/drawn-workloads.md) emptied a battery by uneven samples or bursts.
