# Sensors that sample a little off the grid overloaded the air, and made every query late

**How it showed.** With samples up to 300 ms late and no fault, an admitted query was always late, and so was a cheap
one beside it.

**Cause.** As in [uneven-sampling-drains-a-battery](uneven-sampling-drains-a-battery.md): a reading's time was priced at
nothing.

**Fix.** The air is checked with the same sizes. **Still open:** on a chain of single relays, a round that is priced
just within the air can collapse, as a late wave is lost. A burst's readings are still priced with no times, though
twice over.

**Test.** `tests/planner/test_prices.py::test_readings_off_the_grid_that_the_air_could_not_carry_are_refused`. Its case
at 200 ms is an expected failure.

**Cost.** A storm's round is priced at about twice the time that it was. No operator can override that.

**Independent check.** On roads of single relays, 4 of 11 admitted bursts were late, three of them only off the grid.
Pricing their times left one, but refused two that were on time and took the preset `ragged` from 24 s to 29.7 of its 30,
with no override. So it stays open: `test_a_burst_off_the_grid_that_is_admitted_is_on_time` is an expected failure.
