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
