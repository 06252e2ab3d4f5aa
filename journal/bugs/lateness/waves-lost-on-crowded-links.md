# Waves were held up, and then silently lost, on the links around a busy base

**How it showed.** In trial 940012, after a small change of traffic, 73 first reports named reachable sources. [Earlier traces](../../decisions/recalls.md) had found that such a wave is most often in no queue, but not where it went.

**Found by.** The author. Every 1.5 s we noted which node held each source's batch, and for a lost one read the link of the node that had it last.

**Cause.** The link layer assumed that a try takes a tenth of a second. Near a busy base, each train of frames waits 2 to 5 s for the channel.

| what the trace showed | why |
|---|---|
| 940012: the batch of 145 sources stood for 15 s, one hop from the base, behind two enrolments | A packet that keeps its order goes alone, and held up all behind it. Each repeat of an enrolment was a packet |
| 940012: dozens of packets of 3 to 10 bytes in those queues | Each took a frame, and one of four places in flight |
| 940012: the wave of 152 sources crossed its link in 24 s, and vanished | A frame is good for 20 s. The radio acknowledged the last one, and the node rejected it |
| 940012: a batch was dropped with three frames to go | A packet's 30 s included its time in the queue, and nobody was told. Nor was a wave sent on if its link failed after the next round had ended |
| 4000217: a wave of 95 sources was sent once and never recovered, on a link that had other traffic | A parent sent no NACK, and a child heeded none, while the link was busy. It is after every failure. This cause was read from the code |
| a cloudburst at 8 kbit/s: a dead node was given up only after three minutes | A whole train counted as one try, and the count was lost when its packet expired |

**Fix.** One for each row.

1. A packet that waits to keep its order holds up no other.
2. Enrolments for one round, replies to one dispatch, and facts for the parent that wait for the same link become one packet (`net/coalescing.py`).
3. The acknowledgement of a frame that is too old does not count.
4. The 30 s end when a packet is sealed. A batch that grows too old takes a detour, and a wave's batch stays with its packet.
5. Only an earlier NACK, repeat or poll puts those off, except in harsh air, where waves are acknowledged.
6. Once a few tries have outlasted any spell, every missed frame counts, and a single frame goes three times. A failing link keeps its last packet until the verdict.

The base's part is under trials [412](trial-412.md) and [6071](trial-6071.md).

**Test.** `tests/net/test_crowded_link.py`, `tests/node/test_delayed_waves.py`, and trial 940116, which now holds.

**Cost.** A delayed wave holds its packed batch in the queue. At seed 1, `scatter` lasts 198 days (192 before), `villages` 134 (134), and `gusty` 312 (341). Whether `gusty`'s fall is luck was not found out.

**On seeds that nobody had traced.** The first 19 hard seeds from 5300001, without a rehearsed fault; 905 window ends, each side once. There was no time for 30.
Here and in the days, the second side also has two hours of other changes, among them to how bursts are recognised.

| | `474dc8f5` | with all of these |
|---|---|---|
| late trials | 4 | 4, the same ones |
| late window ends | 38 | 19 |
| waits over 45 s, and over 30 s | 59, 114 | 32, 73 |
| trials with a revision later than 600 s | at least 2 | 0 |
| hottest radio, mean in mW | 3.49 | 3.38 |

Two trials, 5300028 and 5300116, make all of the gain in late ends. 5300155 went from 6 to 8.

**Every attempt.** The changes were measured only in these groups, each trial once. The figures are late first reports.

| version | 940003 | 940012 | 940025 | 940116 | hard 4000016 | others |
|---|---|---|---|---|---|---|
| `474dc8f5`, before | 0 | 0 | 0 | 2 | | |
| [parking](withheld-batch-stays-parked.md) and [missed chunks](lopsided-fetch-drains-a-relay.md) | 0 | 73 | 1 | 0 | 6 | 10 large hold. Hard 4000112 never recovers: 38 late window ends |
| and fixes 1 to 5 | 0 | 0 | 0 | 1 | 4 | 2 hold |
| and longer trains, overtaking, a bounded wait for a call, less backlog | 0 | 0 | 0 | 1 | 8 | 8 hold |
| and an early replay asks | | | | 2 | | 23 small hold |
| and no backlog late in a window | 4 | 0 | | 3 | | the cloudburst story fails |
| without longer trains and overtaking, with fix 6 | 0 | 0 | 0 | 0 | | 91 hold. The story of a sleeping crowd in bursts is late |
| and another flood ends the wait for a call | 0 | 0 | 0 | 0 | | all 131 saved trials hold, and the stories |

**So these trials still hold partly by luck.** 940116 was late in four versions of seven, and the changes after which it held were aimed at other cases. The sleeping crowd's window is complete after 57 s.
The one report of 940025 named a suspect that had a route, in place of its partner, which had been down. That is not mended.

**Tried and failed.**

| | |
|---|---|
| Telling a queued wave from a lost one (`c9743b15`) | It counted as queued while batches kept arriving, until 30 sources of a later round had come. In 940003 a relay crashed with 124 sources' batch, other batches kept coming, and the base waited until the last chance |
| Trains of 16 frames after a wait of a second (`c9743b15`) | No gain was seen. In the cloudburst, the version with them had half as many frames again rejected as too old |
| Trains of 2 frames after a wait of 8 s or more (`2aac08d7`) | A sixth as many were rejected there, but the mesh recovered no sooner |

**Still open.** Block acknowledgements were not tried. A batch that dies with a relay above its sender is still fetched source by source, which recalls would mend.
In 4000016, with a mast and 8 KB of RAM, large waves are still lost in nearly idle air, and why was not found. When waits pass 20 s, as in the cloudburst, floods are rejected as too old, and the mesh takes minutes to recover.
