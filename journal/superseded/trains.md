# One acknowledgement for a packet

> Replaced: a packet now has either every frame acknowledged, or none. See [docs/protocol.md](../../docs/protocol.md#waves-and-nacks).

**Problem.** Near the base, packets are several frames long. With each frame acknowledged, a hop took 113 ms a
frame, mostly latency, and acknowledgements and the repeats that their loss causes were 35% of its energy. In
a gorge, answers came so slowly that the base asked again and choked the road (swarm seed 69).

| days | tarrow | tarrow, filter-only | crosscheck | cloudburst |
|---|---|---|---|---|
| every frame acknowledged (`e1fb024`) | 471 | 264 | 332 | 395 |
| trains, with a list of gaps sent back (`128c8e1`) | 495 | 308 | 370 | 434 |

The first design is in `e1fb024` and was removed by `128c8e1`. Gap lists now cost the hottest nodes 4 to 6%.
The baseline gained more than `auto`, as it has more full frames.

A packet is named by its first frame's counter, which is authenticated and never repeats, so no sequence
number is sent and frames of two packets cannot be mixed.

**What failed.**

- *No trains in bursty air,* on the guess that a bad spell would take the whole train. It does, but a good
  spell carries the whole train too, and frame by frame a 30% road managed about three frames a second.
- *Naming the packet in a gap list by 16 bits of its counter.* The counter runs at 64 a millisecond, so two
  packets sealed 1,024 ms apart had one name. The repair was never sent and 142 claims vanished from one
  fault-free round of front. The slow path hid it; it showed only as a needless rally. It is 24 bits now.

**In bursty air a train then opened with one acknowledged frame** (`75b38f4`; [bursts.md](bursts.md) has what replaced it). That
rested on reasoning alone: of 40 harsh seeds, 2 failed before it and 3 after, with two other changes in the same step.
