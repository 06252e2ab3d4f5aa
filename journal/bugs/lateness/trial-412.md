# Trial 412: a flood that asked nothing kept back the one that would have asked

**How it showed.** At `8538d5e`, 14 reports of the windows to 1320 s named two reachable sources, 172 and 527. No other promise was broken.

**Found by.** The saved trial.

**Cause.** One partition heals at 1319 s, and another takes 208 nodes at 1320 s. The two sources are left in a pocket with one way out, of over 20 hops.

- The base never learns the extent of the damage. The roll call was answered before it began, or ends with no verdict. In the trial's own air it leaves 363 silent, living and dead together, and when the living speak at 1358 s, the dead are taken on trust with them.
- So routed requests run into the partition, and find one dead node in 8 s.
- About 90 lacking sources look like a stranded wave. So a flood that asks nothing goes out at 1343 s, and another at 1360 s, a second before the last chance.
- No flood may follow that for 16 s. The first to name the two goes at 1376 s, and an answer takes 11 s.

The weakness is old, and recent rules may have made it worse. Replayed from 1305 s, it is late with 11 of 16 seeds of the air, and with 6 of 16 under the scheduler of `42876b1`. So few runs
cannot tell those apart. To remove the trickle during a bare flood, or the priority of those that answered the roll call, leaves 2 and 3 of five late seeds late.

**Fix.** None is in. One was built, and [left out with its two fellows](three-mends-for-the-last-seconds.md). Once half of a window's time has gone, a flood for stranded batches also names the sources that an earlier flood failed to fetch, if they are no more than 300.
Together with the mend of [120](trial-120.md), the whole trial holds, and the replay is late with 2 of the 16: none of the 8 on which it was developed, and 2 of 8 others, where 6 were. Most are complete with only 2 to 9 s to spare.

**Test.** The saved trial.

**Cost.** No flood is added, but this one is longer, and its answers have no flow control. Battery life was not measured.

**Tried and failed.** To drop the bare flood, or let it ask, in the last chance alone changes nothing, as it goes out just before. To shorten the pause after it to 8 s leaves 2 of 8 late, as does the mend of 120 alone.

**Since.** The trial has held since [one more bit in some batches](../answers/long-summary-hides-a-dead-sensor.md) changed its traffic, and is in `once_failed/`. That is luck: the cause above is not mended.

**Mended since, in the calls that replaced those floods.** The same cause was traced in trial 940116 and in a story on bursty links, in two forms.

- A replay that went before the last call had had its time asked for nobody, and no call could follow it for 15 s. It now asks for the few whose deadline is within three such times.
- A crowd that a call had named got no source routes until the *latest* flood had had its time: 38 sources waited for 17 s in idle air. Another flood now ends that wait with their own call's time. Without one it lasts twice that at most.

The tests are the last two of `tests/base/repair/test_calls.py`. Trial 412's own incident no longer arises, so it was not replayed. [The measurements](waves-lost-on-crowded-links.md) are of these and other changes together.
