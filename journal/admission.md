# Admission, fitted to runs

**Problem.** The first limits were arithmetic alone. Small generated cases, run with admission out of the
way (`lab/bench/limits.py`), showed that they admitted what did not fit, in all three budgets. The constants
below were fitted on seeds from 500,000 and 600,000. docs/benchmarks.md uses others.

**Energy.** The hottest radio really drew a median of 1.29 times the model's figure, and up to 2.84 times.
History shows neither how noisy a sensor is nor how often its band must move. Over 120 cases, with batteries
spread evenly from 0.6 to 1.5 times the need:

| margin on the radio | near misses counted | wrong admissions to expect | refused with a fifth to spare |
|---|---|---|---|
| 1.3 | 1 | 4.0 | 1% |
| 1.5 | 2 | 1.1 | 3% |
| 1.8 | 2 | 0.5 | 6% |
| 2.0 | 2 | 0.3 | 9% |
| 2.0 | 4 | 0.2 | 11% |

We took 1.9 and 2. No margin makes a wrong admission impossible, which is why measured drain also warns. The
price is paid where the radio, not idling, is most of the drain: there a query can be refused that would
have had room to spare.

When rounds stopped being acknowledged the model fell, by more than noisy loads did, and a case was admitted that
lasted 171 days. Only 1% of refusals then had room to spare, so the margin is now 2.2.

**Air time.** The first check compared bits with what the base's neighbourhood can carry. It refused none of
the cases, while runs missed deadlines from as little as 3% of that figure: on a long, narrow road the time
to store and forward counts, not the last hop. The second used the round's collecting time, with a limit of
6.9 s. It still admitted a late case, and 5 of its 9 refusals had a fifth to spare.

Two things were wrong. That time leaves out hops that share their air ([placement.md](placement.md) has a better
model). And most late cases near the limit did not lack air at all: heavy weather arrived in a 60-second round,
which then had to be asked for in the 30 s that were left. So rounds now stay short, in any weather, if the
season's worst would take over 60% of that time. 900 nodes that all send take 32%, and keep their long rounds.

| seeds from 600,000 | late | least load of a late case | cases with at least that load, yet on time |
|---|---|---|---|
| rounds as long as the present weather allows | 7 of 150 | 10.9 s (the worst snapshot) | 33 |
| rounds as long as the worst weather allows | 9 of 250 | 21.8 s (that, and half of the other sources) | 12 |

**Case 1,008** was late at only 8.5 s. We first blamed rounds too large for one answer, kept those short, and saw it
pass. It came back at `4e263c0`, when its rounds were 1,400 bits and an answer could hold 3,200. A trace showed that
there was air enough, and that repair wasted it:

- Rain set in, and nine quiet sources were told to send everything and asked for the last round. The base expected
  answers as large as their last claims, 25 bits, so it waited 3 s, and asked again, twice. Each was 1,400 bits.
- Each answer came in two pieces, as a piece holds 128 values. The first was taken for the whole, and the round was
  asked for once more while the second was on its way.

The copies filled the road for 25 s. With the first fault mended by hand, the window came after 44 s of its 60. What
the planner can do is to keep rounds short wherever a long one would come in pieces, which also lose their anchors.
That takes more than two values a second. Among the 45 admitted air cases of seed 1, the four longest delays (p99) went
from 55, 49, 48 and 46 s to 46, 41, 40 and 39. The price is twice the frames from such sources in calm weather.

The limit is 21 s in every 30. It cannot be sharp, since history does not show noise: at 21.8 s a noisy case
was late, and at 25.4 s a smooth one had reported within 16 s.

**Memory.** No node can pass its RAM: pools refuse, and the logs keep what they turn away. Too little memory
shows as lateness instead: in 9 of 50 cases with 1.3 to 3.8 KB and bursts of up to 60 times, and at 4.6 KB in the
family's sweep. We suspected waves too large for a node, and a need for back-pressure. Counting what each pool
turned away showed that the memory was there, in the wrong place:

- Reassembly had room for one packet, less its overhead. At 4.6 KB a packet was lost in every 60-second round,
  and the next round with it, whose series were anchored on it.
- Sent trains, kept in case of a gap list, filled the queue, and new facts were dropped beside them.
- The pools for duties and tuples, 45% of the rest, stood empty on every node that was no site.

Now the two pools of traffic borrow what is unused, and kept trains make way for anything. With that, and asks
sized to the larger queue, 2 of 300 cases were late, so no back-pressure was built. The best predictor of those
is a cluster's burst times its hops, over the queue:

| refuse above | of those 300: late, yet admitted | refused, yet on time |
|---|---|---|
| 14 | 1 | 0 |
| 12 | 0 | 2 |
| 10 | 0 | 7 |

Even so, fresh seeds (3,009, and 3 of 300 from 610,000) were late near 10 or below. Each burst had begun in a
60-second round, and 3,009 dropped nothing at all. So rounds also stay short if a long one of a cluster's burst
would outgrow the air or the queues. The last two late cases had sources that needed several asks for one round,
since an answer was held to a third of the queue before borrowing. With that mended, none of 900 cases was late,
up to 16.4. The limit is 13: few cases lie above it, so it marks the end of what was tried more than a cliff.

**Memory, once more.** An independent review found a burst of 70 times, on 1,280 bytes, that was admitted and then named
reachable sources. A burst of 60 runs on time. The limit went from 13 queuefuls to 11 (`3852c1e`), which lies between them.
