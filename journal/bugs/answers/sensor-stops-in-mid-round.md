# A sensor that stopped or started in mid-round passed for dry

**How it showed.** A complete window did not list in `no_reading` a gauge that had taken none. Its first new reading came just after the window, in the same round.

**Found by.** Seed 70420 of [the combinations](../../decisions/combinations.md). The same was true of a last reading just before a window.

**Cause.** A source tells of each idle window that it knows of, but it knows none of those that the base adds up. And its [lapse](../../decisions/lapses.md) counted only if it was long enough within that one round.

**Fix.** When a lapse has just begun or ended, the batch has the part of it that crosses the round's start.

**Test.** `tests/stories/test_subtotals.py::test_or_it_stops_or_starts_in_mid_round_and_the_base_adds_up_its_windows`

**Cost.** A few bytes, in the few rounds after a sensor stops and in one when it starts. Nothing for a sound sensor.

**Tried and failed.** To put the idle windows into the batch, on the guess that their note was lost. The seed failed as before.

Seed 70686 has the same complaint, and is no bug. That gauge rebooted in the window's last seconds, so its log has a gap there which may have held a reading, and P2 forbids listing it.
