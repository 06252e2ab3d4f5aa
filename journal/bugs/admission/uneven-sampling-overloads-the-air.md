# Sensors that sample a little off the grid overloaded the air, and made every query late

**How it showed.** With samples up to 300 ms late and no fault, an admitted query was always late, and so was a cheap
one beside it.

**Found by.** The audit of `fc189c9`.

**Cause.** As in [uneven-sampling-drains-a-battery](uneven-sampling-drains-a-battery.md): a reading's time was priced at
nothing.

**Fix.** The air is checked with the same sizes. A round that was priced just within the air could still collapse, until
[a late wave was let arrive](../lateness/late-wave-is-lost.md).

**Test.** `tests/planner/test_prices.py::test_readings_off_the_grid_that_the_air_could_not_carry_are_refused`

**Cost.** A storm's round is priced at about twice the time that it was. No operator can override that.

**Independent check.** On roads of single relays, 4 of 11 admitted bursts were late, three of them only off the grid.
[Their times are now priced](burst-times-are-not-priced.md).
