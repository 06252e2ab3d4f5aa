# Invitations: the receiver picks its sender

**Problem.** With drift, chaos-field named a reachable source in 12, 473 and 514 of 4,911 windows, on seeds 1 to 3. So the earlier 85 and 1 were luck, as were 4 and 0: a run either collapses or does not.
In the bad runs the relays around the base stayed congested for twenty minutes after 270 nodes came back from a partition. Clocks were not the cause: under 2% of tries there met a receiver that was simply asleep.

These are the fates of 200 s of unicasts in seed 2, from the log of spans.

| to | heard | collided with a frame for the same receiver | with another | receiver busy or asleep | lost by chance | 90% waited under |
|---|---|---|---|---|---|---|
| the base | 51% | 23% | 6% | 10% | 9% | 2.0 s |
| its neighbours | 44% | 16% | 20% | 13% | 7% | 2.3 s |

The base took in 7.4 new frames a second. With half of all tries failing, good links were given up, and their detours were more load. Carrier sense cannot help, as the senders are hidden from each other.

**Decision.** A sender's tone goes on for a random time. When the last one ends, the receiver senses its own channel, and if that is clear answers with a tone of 0.5 ms. Only the sender of the longest is listening then.
A try that would have failed now costs a knock of 0.5 mJ on the wake-up channel, where it harms no frame, and the link layer never hears of it. `net/sampled` and `net/contention` have the rules.

## Options

The MAC alone was run on the four inner hops of that map, with acknowledged trains towards the base and a quarter as many frames back. It gave the old MAC the 7.4 frames a second of the real run. Each row is one run of 150 s.

| design | at 7 frames a second: median and 95% delay, s | tries acknowledged | frames a second that arrive, of 11 |
|---|---|---|---|
| as it was | 3.1, 13.1 | 52% | 7.8 |
| stay warm for six slots after a collision, and spread retries over four (`a854e56a`) | 3.2, 10.4 | 50% | 7.4 |
| for eight and over six, with twice the backoff at the base | 4.8, 15.6 | 51% | 6.7 |
| **invitations** | 1.6, 4.6 | 62% | 8.8 |
| and sense once more, that the invitation has ended (`4313fb62`, as are the next) | 1.8, 8.8 | 62% | 8.3 |
| invitations, but on the way to the base listen for a frame's time first | 2.3, 7.6 | 58% | 6.9 |

Loss alone allows 72%. **A wrong guess: that capacity would nearly double.** The base's one radio also acknowledges, sends and answers knocks, which leaves room for about 12. The gain is mostly in delay and in false failures.

**A tone names nobody,** and wakes any neighbour whose sample it covers. Their invitations would pass for the true one, so each id has one of eight moments. With one moment, 52% of tries were acknowledged at 12 frames a second, against 57% with six.
They go on the wake-up channel, since on a receiver's own they would spoil its neighbours' frames.

**Knocking at the dead** took creek-field from 176 days to 125, as each try was twelve knocks. A link is now *mute* after one such series, and a try is then one knock and no frame: 177 days.

## The time, at the busiest relay

On tarrow-field the hottest node gave 274 answers about the time, about a seventh of its power. What its askers knew of other sources was from the first minute: levels that had since fallen, and misses that never faded.
Each row is one run of seed 1, and runs that should be alike differ by about 10 days.

| version | days | answers by node 398 |
|---|---|---|
| the old MAC | 352 | 274 |
| invitations | 343 | 375 |
| **and mute links; misses fade, overheard levels are tried, and a level spreads its questions over 2.1 s, not 0.7** | 368 | 463 |
| the same over 1.4 s, with a source busy from 18 frames, not 30 | 359 | 343 |
| over 2.1 s, and a node with a busy source tries another in every second pulse | 362 | 290 |

So **the fading did not do what it was meant to**: the answers did not fall, and what was gained came from fewer frames of data at that node, which may be luck. The last two rows were not kept.
Eleven nodes still ask that one relay. One answer that serves all of them would save up to 45 days, but needs a frame that is stamped as it is sent.

## Results

By the referee, with invitations and mute links, and before the changes to repair that came with them. Seed 1 of tarrow-field and seeds 2 and 3 of chaos-field were used for tuning.

| aim | measured | |
|---|---|---|
| creek-drift, seeds 1 to 3 | all hold; 173, 196 and 194 days | held |
| creek-field, seeds 1 to 3 | all hold; 180, 189 and 191 days | held |
| creek-field as real processes, at 15 times real time | all hold; 190 days | held |
| tarrow-field's promises, seeds 1 to 3 | all hold | held |
| tarrow-field lasts 350 days | 357, 346 and 363 | **missed** on one seed |
| chaos-field names a reachable source in under 1% of 4,911 windows | 17 and 2, on seeds 1 and 4. Seeds 2 and 3 gave 29 and 0, before mute links. Nothing else was broken | held |
| drift alone costs tarrow at most 15 days | 563 against 568, on seed 1 | held |
| 300 seeds with drift, collisions and changes of key have no false, missing or repeated row | 38 were run, and none had one | **not met**: too few |

The runs of chaos-field with the old MAC were of a slightly earlier commit, so the gain is not of the MAC strictly alone. The presets' figures in the manual were not measured again.

The swarm's 38 were 40200000 to 40200009 and 40200100 to 40200127. With the old MAC and no change of key, 48 more had no wrong row, and one was late: 51000 to 51032 and 52000 to 52014. Ten with floods and drift passed, from 9953000.

## Left open

[A later check](../checks/2027-01-10-the-field.md) has fresh seeds, and what was tried for more days.

- **Seven of the 38 were late** (`late-on-the-sampled-radio`): 40200004, 40200009, 40200100, 40200117, 40200119, 40200120 and 40200126. In the second and the sixth, nodes stayed named for over 600 s. In the sixth, three nodes also kept a stolen key for over five minutes.
  In 40200004 a district came back without the new key and out of step, and asked for the key with 25 broadcasts a second. The rest were not traced. Four have patchy links.
- **Whether invitations are worse on patchy links is not known.** The two trials with the most findings fail with the old MAC too, with 40 and 9 findings against 62 and 22. But they were picked for failing with the new one. Thirty saved trials, played with both, would tell.
- An invitation is taken to be sensed over any link, however lossy, as tones always were. A real radio would miss some, and knock again.
- A relay with a full queue still invites its children, so frames cross the air only to wait. Offered 20 frames a second, the first version passed 6.0, against 7.2 without invitations.
