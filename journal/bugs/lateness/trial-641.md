# Trial 641: a roll call gave no verdict on a district that was really cut off

**How it showed.** At `d6f6853`, 25 reports named reachable sources: three for the windows to 1020 s, and one for those to 1350 s. No other promise was broken. With seeds 1 to 3 of the air, it holds.

**Found by.** The saved trial.

**Cause.** A cost of [sparing the living](roll-call-condemns-the-living.md): a call gives no verdict while any detour keeps coming, and in harsh air some always does.

- 257 nodes were cut off from 860 s. The restarted base called the roll at 949 s. The last answer came at 984 s, but the call ran until 1025 s and suspected nobody. So the base took about 190 of them for
  reachable, and their requests filled its window and had the last chance of the window before. A second call at 1050 s then kept requests to a trickle. The three sources were first asked at 1061 s,
  and their answers reached the base's neighbours within the last second.
- 190 nodes were cut off from 1333 s, and the call of 1368 s had no verdict until 1430 s. Source 668, at their edge, was asked at 1391 s in one dispatch with nodes beyond it. Its answer waited 7 s
  for that dead branch, and 6 s more for a spell on the last link.

**Fix.** Two were built. The second went in later, for [trial 209](trial-209.md), which also tells why the first did not.

1. Busy air does not excuse a silent district if neighbours have given up over 30% of its edge. Switched on just before each call, the verdicts come at 995 and 1396 s, and suspect 261 and 214 nodes.
   The windows to 1020 s are then complete with 10 s to spare.
2. Sources that have answered the latest call are asked first, and in dispatches of their own. That alone brings 668's answer at 1398.5 s, with 11 s to spare.

**Test.** The saved trial.

**Tried and failed.** Whole runs show no gain. With seeds 1 to 3 of the air nothing was late before. With both mends, and those tried for [120](trial-120.md) and [246379](trial-246379.md),
seed 2 was late in 10 reports of the windows to 810 s, which was not traced. The second mend alone leaves the first incident as tight as it was. The share of 30% is a first guess, and needs a measurement on many seeds.

At `2f1e556` it holds. Nothing was done for its cause, so that is luck: two mends for energy had changed the air.
