# Storm mode: built, measured, and not kept

**The problem.** [The brakes](congestion.md) ended the collapses, but as many trials were late as before, most in one or two window ends. After wide damage a round came as 100 to 150 stray batches,
and waves had only a fifth of the air near the base. The rest went to dispatches, `Broken`, enrolments, NACKs and answers. A throwaway prototype of a *storm mode* had halved the late ends of `cdc81c10`.

**The outcome.** A whole storm mode was built. It won on the seeds that it was tuned on, and **did not on unseen ones**: 7 late ends against 7, for a fifth more energy and half as much again at the hottest radio.
So it is not in the product. It is whole, with its tests, at commit `cc0b8a3e`, behind `STORM_MODE` in `base/repair/storm.py`.

**Method.** Hard seeds of 900 nodes, without their rehearsed fault, one run each, under the verifier. The baseline is `3ef1e398`. Seeds from 9710001 were for screening. The first twelve from 9760001 were run only once the design was fixed.
Each run logged every batch, fact, flood and dispatch at the base, and the nodes' queues once a second. Runs are chaotic, so only sums mean much.
Trials of 300 nodes at 10 kbit/s were no cheaper way: they took half the time, and were late in other places (71 ends for 9710018, against none at full size).

## The design

- **A sweep** is any flood that carries `storm_etx`. One goes 5.5 s before each round ends. Only living nodes pass it on, so it lays a gradient with no dead node in it.
- **A node that has been swept** leaves the tree in silence, and speaks once for the round, followers too. One that has not keeps quiet, and makes up its last 45 s from its log at the next sweep.
- **The harvest** goes only to a neighbour of lower cost in that flood, so nothing turns back and nothing is parked. A node waits 246 ms for each transmission by which it is nearer than the farthest, and merges what comes meanwhile.
- **A rerun** names a crowd that is missing from some rounds. It voids their older batches at every node, so it works for rounds with sums too.
- **Silence in three harvests** makes a source DOWN, with no probe. The tree is mended after a minute of calm, and the storm ends after four.

## The versions

Late window ends. An empty cell was not run.

| | 9710004 | 9710016 | 9710018 | 9710053 | 9710092 | 9710112 | 9710134 | 9710153 | 9710206 |
|---|---|---|---|---|---|---|---|---|---|
| `3ef1e398` | 2 | 1 | 0 | 2 | 2 | 43 | 3 | 1 | 5 |
| 1: a timetable on the queue of detours (`2862b10b`) | 3 | 1 | | 10 | 1 | | 2 | 0 | 7 |
| 3: a queue of its own, and speaking only when swept | 8 | 1 | 11 | 1 | 5 | | 9 | 3 | 60 |
| 4: no flood during a harvest, and sweeps that carry the plan's version (`715dc974`) | 4 | 1 | 3 | | 2 | | 2 | 0 | 11 |
| 5: three silences and not two, and no making up of rounds as a storm ends | 1 | | 2 | 0 | 0 | 15 | | | 5 |

On its six seeds, version 5 had **23 late ends against 54**, and 72 waits over 30 s against 95. But 9710112 is 28 of the 31. It spent 3% more, and made revisions late in 9710018.

What each fault of the earlier versions taught:

| what went wrong | why |
|---|---|
| A wiped base began the timetable at a cost of 186 | It took the cost from links that only the map suggests |
| Batches waited for a minute in an idle mesh | Each new flood put off every older round by 9 s, and calls flooded every 4 s |
| A round came as 45 to 70 batches of 5 bytes | Most likely nodes held two plans. Waves are what shows that, and a storm has none |
| Living sources were named | Two silences, of which one was a slow batch, made them suspects. Windows then excused them |
| A restart of the base brought 1,500 single batches | Its roll call ended the storm, and every node made up three rounds by detours |

## On unseen seeds

The last version is 5 with two changes: a base that restarts goes on with the storm, and an overdue backlog need not wait for the harvest.

| 12 hard seeds from 9760001, 566 window ends | `3ef1e398` | storm mode |
|---|---|---|
| late window ends | 7, or 1.2% | 7 |
| late trials | 3 | 4 |
| waits over 45 s | 24 | 16 |
| waits over 30 s | 45, or 8.0% | 71 |
| trials with a revision after 600 s | 0 | 1 |
| all radios | 7,265 J | 8,903 J |
| the hottest radio, mean | 3.7 mW | 5.7 mW |

No run broke exactness. The gain in waits over 45 s is all in 9760001, where it hid [a bug](../bugs/lateness/query-waits-for-hellos.md). The worst was 9760044, whose hottest radio went from 5.9 to 18.5 mW.

**On the radio that collides it is worse.** 9760003 had 14 late ends of 35 against 3, and 9760031 had 5 of 19 against 4, with late revisions. Neither was traced. The baseline is late in both, and in neither on the scheduled radio.

## Why it does not win

- **The gradient is a poor tree for a join.** The planned tree passes through partners, and its links remember the round before. A harvest has neither, and wakes every follower. In 9760044 it took 3 to 7 KB in 20 s, and in 9710018 4.3 KB. That fills the channel with no fault at all.
- **A flood is not quick.** One frame took 4 to 5 s to reach 900 nodes, and two took 6. It stalls a harvest for as long. So a rerun is home 12 to 20 s after it is asked for, and a window has time for one.
- **The late ends that are left come from a second blow,** such as a fifth of the nodes dying in mid-harvest, or from the first round of a storm. Storm mode prevents neither.
- **The scattered do not fit a page.** With sums no bystander may be named, and two pages named 288 of some 360.
- **A node on a poor link misses sweeps,** and then does not speak. That is the likely cause of the single sources that windows of 9760058 waited for.

It does what it was built for: in an undisturbed storm a round is whole in 10 to 12 s, in some 20 batches, with a quarter of the mesh dead. It is worth trying again only where rounds are light, or with waves on the tree wherever the sweep shows that the tree still works.

## Also tried: a census

In idle air, requests went by the hundred into a district that was cut off, and routes to living sources led through it (9710206). The base learns of the dead one probe at a time.
So a call for presence that named everyone was added after five failures, routes shunned whoever ignored it, and calls for batches were allowed in rounds with sums.
On 9710016, 9710134 and 9710153 that gave 7 late ends against 5, and 23 waits over 30 s against 29, for 7% more energy. The two changes were not run apart. Not kept, and not committed.

## Wrong guesses

- That a storm mode would replace rules. It needed 900 lines, and nothing could be deleted, since the tree still has to survive the first blow.
- That large packets which came 40 s late in 9710206 sat on one poor link. None stayed on any link for 8 s. Where they went was not found.

## What is left

| | |
|---|---|
| **Routes through the unknown dead** | One dormant follower made four of the five late ends of 9710206. It said `Present`, and was not reached for 100 s |
| **The past against the present** | After a partition of 778 nodes in 9710004, batches up to 90 s old had the channel for a minute |
| **Not tried** | a backlog of old rounds that comes home merged, and planning for the bad round |
