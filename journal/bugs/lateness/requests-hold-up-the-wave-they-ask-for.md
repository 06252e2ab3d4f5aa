# The base asked 330 sources in the very step in which it flooded for their batches

**How it showed.** At `42876b1`, six first reports of `long-valley-damage` named a reachable source, after 14 nodes crashed in the middle of a wave. With 25 seeds of the air for that minute, 5 runs were late, by up to 50 sources.

**Found by.** The referee, on the Flood Authority's scenarios.

**Cause.** Three batches of about 100 sources each were taking detours, or waiting to. The base sent [a flood that asks nothing](../../decisions/floods.md), to fetch them. But only a roll call counted as taking the air,
so in the same step a whole window of requests went out for the same sources, through the same neck nine hops out. A batch of 700 bytes takes about a second for a hop in free air, and took three or four among
those requests and their answers. It came after 70 s. The answers to the roll call stood in the same queue, so 158 living nodes were suspected, and flooded for.

**Fix.** Until such a flood has had its time, requests are a trickle, as they are in a wave or a roll call.

**Test.** `tests/stories/test_stranded_waves.py::test_its_sources_are_not_all_asked_while_a_flood_fetches_it_through_the_same_relays`. That story shows the needless requests, but is too small to be late.
With this and the mend of [trial 209](trial-209.md), none of the 25 runs is late, and the least slack is 4 s. This mend alone was run with 8 seeds: none was late, where one had been and two had under 3 s to spare.

**Cost.** If the batches are really lost, most of their sources are asked about 7 s later. With the mends that went in beside it, the first battery lasts 534 days on `tarrow`, 325 on `gusty` and 177 on `scatter`.

**Tried and failed.** Direct routes for urgent requests, in place of shared trunks, which are up to twice as long: 2 of 8 runs were late, and on top of the fix they gained nothing.
