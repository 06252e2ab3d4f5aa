# A query was admitted on the luckiest mixture of trees

**How it showed.** [Drawn workload](../../checks/drawn-workloads.md) 10174 lasted 177 days on steady links. Its hottest radio drew 0.456 mW of 0.442 allowed, nine tenths of it for waves and their NACKs.

**Found by.** The drawn workloads. It was listed as `price-can-fall-short`.

**Cause.** Admission adds trees to a mixture, and accepts the first that fits. The price does not settle: the last five were 0.450, 0.427, 0.403, 0.424 and 0.455 mW. A running mesh cannot stay at the lowest, since it goes on using some tree.

**Fix.** On sound, calm links a mixture costs 15% more. A query that fits on one tree is priced as before. The second query of 10174 is now refused on the map, whatever the radio does.

**Test.** `tests/planner/test_drawn_workloads.py::test_what_only_just_fits_a_slow_radio_on_steady_links_lasts_the_season`

**Cost.** Of 89 workloads with small batteries and no bursts among seeds 10000-10179, six others have a query refused on the map that was admitted. None of those had fallen short. The figure was fitted to this seed, and no fresh batch has been run.

**Tried and failed.** A margin of 1.3 or 1.35 on the forecast, or of at least 1.5 for every relay. Each still admitted it, as the lowest price was of a quiet relay, and much of that is for orders.
