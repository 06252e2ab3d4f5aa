# No worker processes for evidence alone

*Since [zones-by-news](zones-by-news.md), a damaged round takes 10 s and not 20, and the second obstacle below has half gone: each zone has its own stamps. There are still no workers. All five obstacles would have to go first, with the steps of repair changing meanwhile.*

**Problem.** A study proposed a cell for each zone, in worker processes: its evidence, its judging, its partial joins, its health and its repair. It had tried the first three, and found that the busiest cell took a sixth of the time.
Those were then 14 of a round's 32 seconds, so to move them first looked like half of the gain, with no change of frames.

**It is no longer so.** Most of that work was done in vain, and [is now not done](window-states.md). This is what is left of a round of province-damage, on the same tape, and who could do it.

| seconds a round | | could be done by |
|---|---|---|
| judging, statements, joining digests, filing evidence | 3.6 | a cell that has only evidence |
| decoding, and the inbox | 0.9 | the same, if what a batch shows of health and traffic went back to the coordinator |
| whom windows wait for, and gathering their needs | 1.1 | only a cell that has the zone's health too |
| repair and health, as at `3ef1e398` | 11.2 | only a cell that has them |
| planning, answers, commits, alarms, the cycle | 3.5 | the coordinator |

| option | verdict |
|---|---|
| cells that hold evidence, and send what each window lacks to the coordinator's repair | at most 3.6 s of 20 would move, before any message. A wide window's needs, of up to thousands of sources, would cross in every turn with news. Not built |
| cells that only watch, while the coordinator keeps all the evidence and proves each window once | a dead worker could then cost nothing but time. But only the 2.5 s of judging would move, for 2.3 times the evidence in memory. Not built |
| cells in one process, for their small arrays | the study's trial saved 28%. Views that take over from each other saved half, with no second index for each station |
| shard by query | every worker needs all the evidence |
| **one process until a zone's repair and health can move too** | chosen |

The messages' cost was not measured, since the gain was too small without it.

## What a cell needs first

At 30,000 nodes one process will not do, whatever is trimmed. These stand in the way, in the order in which they could be removed, each in one process and against a tape or the saved trials:

1. **Health is one `Monitor`.** A zone's view of it is a mask over the whole mesh's reach, which any news works out again. A stranded zone routes over its neighbours' links, so cells must tell each other of their borders.
2. **All zones share one series of stamps,** and each scheduler calls the one `Controller` for its orders.
3. **`Waits` counts over the whole window and the whole mesh,** as in "more than fifty may be named". By zone those rules change frames.
4. **A summary's omissions take two passes over all its pairs.** A named source with partners in two zones loses the same readings in both. So a statement needs two round trips after the naming, and not one.
5. **A record of evidence has all zones' batches,** so a cell that starts would read them all. Records by zone would also let a source's return read only its own, which `long-absence-is-revised-slowly` needs.
   For a summary over the whole mesh that is not enough: the other zones' partial results would have to be stored with each incomplete report.
