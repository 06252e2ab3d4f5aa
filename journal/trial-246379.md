# Trial 246379: a relay died with a district's round, and the base waited behind it for 10 s

**How it showed.** At `434cf99`, one report of the window to 1323 s named 6 reachable sources. No other promise was broken. The trial has 48 nodes, and 30% loss in spells of a second.

**Found by.** The saved trial, when [a mark in the log](crash-takes-back-a-word.md) changed its air.

**Cause.** A district of 29 sources lies ten hops out. Relay 5039 crashed at 1346.8 s, as their round was passing. The base asked at 1350 s and learned of the failure at 1352.7 s. With two relays then
suspected, it asked [straight through suspects](reachable-sources-named-late.md), by way of the dead one. At 1354.5 s the other relay answered, which opened a way round. But the sources counted as
awaited, and were not asked again until 1364.4 s. Their answers met spells on three links in turn, and the last six were a second or two too late.

**Fix.** None that holds. It is open.

**Test.** The saved trial.

**Tried and failed.** No longer awaiting a source that was asked through a suspect, once another way to it is open. Switched on for this incident alone, it asks at 1354.6 s, and 28 of the 29 are in
with 10 s to spare. The last had been suspected for a spell at 1330.8 s, was only probed, and was still late. Over whole runs it gains nothing:

| 17 seeds of the air | runs that are late | late windows |
|---|---|---|
| before | 6 | 12 |
| after | 8 | 18 |

Most of those windows belong to another incident. The district is cut off until 349 s, before it was ever surveyed, and the windows from 357 to 406 s must be fetched while its hellos share the same
thin chain. So this trial is late with about one seed in three, and a run that holds is luck.

At `2f1e556` that other incident makes three reports late, of the windows to 364, 370 and 371 s. The trial is in `tests/lab/still_failing/`, unchanged, and may have no more.
