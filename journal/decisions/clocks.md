# Clocks that drift

**Problem.** Every node was told the true time. With crystals of 40 ppm and no synchronisation, 155 of 2,771 flood pairs were false after 18 hours, in reports marked complete.
Stepping a clock by a millisecond made every window incomplete, as a late tick is a hole. A node that rebooted without the time was cut off for good, as the seal turns stale frames away.

**Decision.** A layer beneath the node, in three parts. [The manual](../../docs/clocks.md) describes what it does.

| part | lies | does |
|---|---|---|
| `net/timekeeper`, `net/reckoning` | beside the MAC | asks for the time, answers, and keeps an offset, a rate and a bound |
| `node/stamps` | between that and the program | gives a clock that keeps all that the log and the proofs assume |
| `node/timed`, `node/log` | around the program | keeps readings undated until there is a time, and only then starts the program |

No proof of the node or the base was changed.

## Why not on acknowledgements

A study had proposed three more bytes in each acknowledgement. That was not built. Waves go without acknowledgements, so the median node would still need a frame of its own, and every other acknowledgement would be 15% longer.
The exchange that was built needs nothing of the seal or the link layer. The asker notes when its own question *ends*, and is told what time that was. So the answer may wait in any queue, and no frame has to be stamped while it is sent.

A broadcast pulse was worked out, and not built. On the sampled radio a cold broadcast costs its sender 9 mJ, and keeps twenty neighbours alert for 6 s at 6 mJ each. An exchange by address costs about 4 mJ in all.

## The program's clock

Three things that the proofs take for granted break under a plain slew, and each has one rule in `node/stamps`.

| assumed | rule |
|---|---|
| a span that was vouched for gains no reading | no stamp is earlier than a time that the program has been given |
| a gap of over a period is a pause | the clock waits at the period's end for the sampling timer, or a blank record fills the gap |
| a sensor that keeps time costs no bits | a stamp stays on the sensor's beat while that is within 50 ms of the reckoning |

The study's slew of 1,000 ppm would take 50 minutes over the 3 s that a district gains in seven hours, and the doubt must end within ten. So the limit is a factor of eight.

Undated readings lie in the log itself, marked in five spare bits of the time, which also hold the doubt. A side ring would have bounded how long a node can wait for the time, and changed the layout of old flash.
They are dated newest first, so that a power cut in the midst leaves the older ones looking damaged, which is a hole.
The program starts only then. So it never sees a clock that leaps by years, and needs no state for having none.

## Keeping 900 nodes within a millisecond

Stamps were easy: the first version kept every promise on all three scenarios, with errors of 1 ms at the median. The sampled MAC's guard was not.
These are of the timekeepers alone on tarrow's map, at 40 ppm, one run each. *Apart* is between neighbours, once settled. *Power* is what a node spends on time.

| version | apart, 99th percentile | pairs over 1 ms apart, 2 to 4 minutes after all boot | power, median / 99th percentile | tarrow-field |
|---|---|---|---|---|
| rate from the last two answers; ask sooner after a large correction; call after six failures or three old answers | 0.3 to 2.8 ms | 25 to 35% | 188 / 650 µW | 237 days |
| each answer says its likely error, and only a gain is taken; call only if unanswered (`05cf44a1`) | 0.3 ms | 16 to 18% | 61 / 205 | |
| and the first rate from the source's own crystal; 5.4 s for each level, not 3.1 | 0.3 ms | 4 to 8% | 36 / 140 | |
| and young nodes ask four times as often; any neighbour answers one that is out of step | 0.3 ms | 0.3 to 1.3% | 34 / 164 | 368 days |
| and a pulse of 150 s, not 120 | 0.3 ms | | 27 / 119 | |
| and a busy source counts as a hop farther | 0.3 ms | | 27 / 105 | 391 and 394 days, with the row before |

The first two rows' power includes some of the settling. With true clocks tarrow-field lasts 428 to 442 days.

**A wrong guess: that asking sooner after a large correction is safe,** as it is on one link. Out of turn, the source's own time is old. The asker takes that error for drift, divides it by a short span, and passes a worse rate on.
The mesh took a quarter of an hour to settle, and under load it never did. Each large correction also made a broadcast, and those were most of the energy.

**Weighing by likely errors did not cure the start.** A rate from times needs sources that are already right, so it spread down the tree more slowly than the nodes at the bottom drifted apart.
Comparing the two *crystals* needs no right time: the source says how many ticks it has counted, and what rate it has learnt for them. Five seconds between two answers then give 4 ppm for each hop.
At first that gained little, since the rate's error was sent in steps of 41% and rounded up, so after ten hops nobody believed anybody.

**Two traps for a few nodes.** Two that were each other's source stayed content while both drifted. And one that was out of step called only for neighbours nearer a gateway than itself, of which it had none left.

**Lateness grew from level to level.** With 3.1 s for each, one source in twenty was late, and its children backed off for twice as long. A third to a half of all answers were then old. With 5.4 s and no backing off, one in twenty is.

**A line of seven was slow to get the time again** after a power cut: 83 s once, and a window was late. One lost offer, or one lost question after it, cost the whole pause between calls. Offers are now made up to three times, and an offer ends the backoff.

**Preferring the least busy source gained nothing by itself,** since a node knows only 1.2 sources at the best level, on average.

## Bugs on the way

- Moving a radio's phase could skip a sample, which was then not billed. `verify` found one in creek-field.
- `meshjoin report` failed for every run, as it had no words for the new promise, and `trace` failed on a time frame in the first minute. Both showed only when the commands were tried by hand.

## After a power cut, in a deep mesh

Two of the first 40 swarm trials on the sampled radio were late, and neither was with true clocks. One had twelve levels at 100 ppm. The time crossed it in 30 s, but rates spread only by polling.
The deep nodes fell out of step, their calls were answered by each other, and some stayed several milliseconds out for three minutes. These are of the timekeepers alone on that map, one to four seeds each.

| change, each on top of the last | pairs over 1 ms apart, in the worst 40 s | settled after |
|---|---|---|
| none | 18% | over 180 s |
| a node that has learnt its rate offers that too, and remembers four sources' crystals, not one | 1 to 26% | 40 to 240 s |
| only an answer that is about as accurate keeps a neighbour from giving its own | 3 to 21% | 80 to 120 s |
| call after two misses, and add likely errors in full (`3e550f66`) | 0 to 10% | 40 to 240 s |

The last was taken back. On a dense valley of 511 nodes it made calls swamp the air: 6,300 answers in 40 s, against 1,200, and the 99th percentile of power stayed at 1.4 mW, against 0.15.
Letting a busy source count as *two* hops farther was taken back too, as nodes then asked their own children. Over two days of the creek, levels did not creep.

## A false time

An independent check showed that a gateway which was a day ahead for one pulse left the mesh a day ahead for a day. A node took only a later pulse, and pulses follow from the time that is told. A thief's time outlived his key in the same way.

The bounds already say which times can both be true, so one beyond them is now refused. That alone would lock in whoever took the false one first. *Insisting* breaks the tie without a second clock:
of two rival times, the one that gateways go on feeding wins after five minutes. Standing that is counted apart from the time was considered, but gateways share nothing else to count by.

Going back by a day cannot be slewed, and stamps must rise. So the program starts again. At first the records from the future were then erased, which [lost true readings](false-times-and-the-log.md).

The same check found that one recorded question, played once a second, emptied a battery in 57 days. The ration had been one answer a second.

## With no pulse

While a gateway was wrong for 250 s, a probe and its relay drifted 2 ms apart at 100 ppm, and a window was late. Two rules did it. A node passed over its source's old time until it had missed two pulses, however far they had parted.
And a relay that had called answered no call, so the probe's went unheard. Now an old time is taken if it differs by 0.25 ms, and only a caller that has the newest pulse is left unanswered. The two then stayed within 0.6 ms. The rules were not measured apart.

## Results

[A later entry](invitations.md#results) has newer ones.

The referee judged the runs of its own scenarios, one for each seed. *Earlier* means before the changes of the last two sections, and before other work on routing was merged.

| scenario | seeds | promises | days | with true clocks |
|---|---|---|---|---|
| creek-drift, earlier | 1, 2, 3 | hold | 209, 186, 168 | 278 (seed 1) |
| creek-drift | 1 | hold | 179 | |
| creek-field | 1, 2, 3 | hold | 177, 178, 187 | 217 |
| creek-field, real processes, earlier | one | hold | 175 | |
| tarrow with drift alone, earlier | 1, 2 | hold | 576, 563 | 568 (seed 1) |
| tarrow-field, earlier | 1, 2 | hold | 394, 391 | 428 to 442 |
| tarrow-field | 3 | hold | 356 | |
| chaos-field, earlier | 11 | hold | 100 | |
| chaos-field | 1 | all but the deadline: 119 of 4,911 windows, 2.4% against a goal of 1% | 82 | 59 |

Seed 11 was also used for tuning. In chaos-field's late windows stamps were within 2 ms and calls were few, while repair's broadcasts were heavy.
The same seed and commit with true clocks did worse: a reachable node was named 536 times, and one that had come back was still named 479 times. So lateness there does not need drift. It was not traced.

The swarm played 121 fresh seeds with drift, all earlier, of a goal of 300. None had a false, missing or repeated row. All 60 on the scheduled radio passed. Of 61 on the sampled one, four were late: 7111, 7124, 40000108 and 40000110.
In 40000108 a node also lacked the newest key and was not listed, which was not traced.

## Left open

- While a gateway's time is refused, its neighbours drift from its own phases, and may miss what it sends them.
- A deep mesh on the sampled radio can be out of step for two minutes after all of it loses power. No expected failure shows that yet.
- The base names silent nodes early without allowing for the time that they need to learn the time.
- Whoever holds a key can give any time until it is revoked. Jamming an answer and playing it later shifts a clock by up to 1.6 s for each hop. Many recorded calls can use up a node's ration of answers.
- Stamps may fail to rise if a node is wiped while its clock is far ahead.
- After a kill in the midst of dating, or a kill of a pool, the emulator's record of stamps may be wrong.
- The store's doubts are never pruned. The console's list of them has no browser test.
- `verify` checks that the doubts which are listed are sound and consistent, and no more.
