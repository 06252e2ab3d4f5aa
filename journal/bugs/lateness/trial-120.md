# Trial 120: the base took its air for jammed, and began to ask 357 sources too late

**How it showed.** At `d6f6853`, 18 reports of the windows to 720 s named up to 65 reachable sources. No other promise was broken. With seeds 1 and 2 of the air it holds, and with seed 3 the
windows to 1170 and 1200 s are late, in 51 reports. That incident was not traced.

**Found by.** The saved trial.

**Cause.** The base started again at 687 s, with several of its neighbours out of reach, and a partition of 251 nodes healed at 716 s. Parked batches and the answers to a full roll call then kept the base's air over 80% busy.

- The round to 720 s of 357 sources never came. It was most likely with node 16, which sent long packets to the base from 722 to 747 s, over a link that delivered 17 of 46 full frames.
- Batches of earlier rounds came over 40 s late, some of them several times, so from 732 s the base judged the waves jammed and asked only a few.
  That verdict lasts [while batches keep coming](trial-6071.md), and *any* batch counts. The last late one came at 744 s, but the timely wave of 750 s kept the verdict alive.
- So 73 sources were asked at 759 s, and over 200 only at 767.6 s, with 12 s left. Meanwhile 90 parent orders went out. The last answers were about a second late.

**Fix.** None is in yet. One was built: a jam is over once no more *late* batches come. Switched on at 720 s, the crowd is asked from 745 s, and the window is complete at 754 s.
But in that run the lost batch also arrived by itself, so it does not prove the mend.

**Test.** The saved trial.

**Tried and failed.** Whole runs show no gain. With that mend, the second of [641](trial-641.md) and that of [246379](trial-246379.md), seeds 1 and 2 of the air still hold,
and seed 3 is late at four ends of windows, in 64 reports, where it was at two. With the first mend of 641 as well, seed 1 is late in 13 reports, and seed 3 in 61.

Not tried: a relay that leaves a link which works, but too slowly for its wave; a brief roll call after a restart; and [replay](../../decisions/lateness.md).

At `2f1e556` it holds. Nothing was done for its cause, so that is luck: two mends for energy had changed the air.

## Late again at `8538d5e`, in another incident

13 reports of the windows to 1230 s name up to 8 reachable sources, whose answers came a second late. A partition takes 282 nodes at 1146 s. The roll calls end with no verdict, or
not at all, so until 1290 s the base holds about 250 of those to be within reach. Requests for them fill the downlink's window, and each is awaited for 30 to 50 s. The 8, whose batch was lost, find
no room until 1271 s, although they answered the call at 1241 s. That request dies on the link from the base to node 16, and the next is too late. The verdict of a jam, kept alive by batches that cover nobody, costs 12 s more.

No recent change of the scheduler causes it. Replayed from 1215 s, it is late with 6 of 12 seeds of the air, and with 2 of 4 under the scheduler of `42876b1`. Changes to the nodes were not tried apart.

**A mend was built:** what is owed by nodes that are in doubt, or unheard since the roll call, takes no room in the window from those that have been heard. Together with that of [412](trial-412.md), the whole
trial holds, and the replay is late with 3 of the 12. In the one of those that was traced, the batch of some 70 sources is lost, and the window stays full of requests for the partition until the deadline.

It is not in. With the mends of 412 and 6071 it was [run on other large trials](three-mends-for-the-last-seconds.md): this one held, and those in lasting overload grew worse.
