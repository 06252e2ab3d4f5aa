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
| and a busy source counts as a hop farther | 0.3 ms | | 27 / 105 | see below |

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
