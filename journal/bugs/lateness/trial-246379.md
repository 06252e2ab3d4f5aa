# Trial 246379: a relay died with a district's round, and the base waited behind it for 10 s

**How it showed.** At `434cf99`, one report of the window to 1323 s named 6 reachable sources. No other promise was broken. The trial has 48 nodes, and 30% loss in spells of a second.

**Found by.** The saved trial, when [a mark in the log](../answers/crash-takes-back-a-word.md) changed its air.

**Cause.** A district of 29 sources lies ten hops out. Relay 5039 crashed at 1346.8 s, as their round was passing. The base asked at 1350 s and learned of the failure at 1352.7 s. With two relays then
suspected, it asked [straight through suspects](reachable-sources-named-late.md), by way of the dead one. At 1354.5 s the other relay answered, which opened a way round. But the sources counted as
awaited, and were not asked again until 1364.4 s. Their answers met spells on three links in turn, and the last six were a second or two too late.

**Fix.** None for that incident, which the trial no longer meets. The other, below, is mended in part.

**Test.** The saved trial.

**Tried and failed.** No longer awaiting a source that was asked through a suspect, once another way to it is open. Switched on for this incident alone, it asks at 1354.6 s, and 28 of the 29 are in
with 10 s to spare. The last had been suspected for a spell at 1330.8 s, was only probed, and was still late. Over whole runs it gains nothing:

| 17 seeds of the air | runs that are late | late windows |
|---|---|---|
| before | 6 | 12 |
| after | 8 | 18 |

Most of those windows belong to another incident. The district is cut off until 349 s, before it was ever surveyed, and the windows from 357 to 406 s must be fetched while its hellos share the same
thin chain. So this trial is late with about one seed in three, and a run that holds is luck.

At `2f1e556` that other incident makes three reports late, of the windows to 364, 370 and 371 s. There the base filled the chain itself. In a window's last chance it asked the last few sources again every 2.5 s,
for each of two spans, where a round trip took 15 to 25 s. A repeat cannot overtake a request that is sitting out a spell, so it only stood in the answers' way, and with a window ending every few seconds the last chance never ceased.

In harsh air a request is now repeated only after 7.7 s, the time to give a neighbour up (`tests/base/test_scheduler.py::test_in_harsh_air_the_last_chance_does_not_pile_repeats_onto_a_request_that_may_be_in_a_spell`).
With that and [the mends for spells](../admission/first-spell-is-believed.md), the incident is late with 2 of 20 seeds of the air, in 6 reports, where it was with 7, in 14. The trial holds, unchanged, and is in `tests/lab/once_failed/`.
In one of the two, the backlog's turn put 29 requests into the chain just before a round's were due.
