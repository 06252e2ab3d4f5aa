# Admission, fitted to runs

**Problem.** The first limits were arithmetic alone. Small generated cases, run with admission out of the
way (`lab/bench/limits.py`), showed that they admitted what did not fit, in all three budgets. The constants
below were fitted on seeds from 500,000 and tried on seeds from 7,000. docs/benchmarks.md uses others again.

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

**Air time.** The first check compared bits with what the base's neighbourhood can carry. It refused none of
the cases, while runs missed deadlines from as little as 3% of that figure: on a long, narrow road the time
to store and forward counts, not the last hop. The time to collect the worst weather predicts better. Of 50
cases, none failed under 5.5 s in every 30, 5 of 16 did between that and 8.5 s, and all 4 did above.

The limit is 6.9 s. A lower one would refuse 900 nodes that all send, which needs 6.1 s and works. On the
trial seeds that let 8 of 44 admitted cases run late, so sources that sample too fast for one claim a round
now count a quarter more.

**Memory.** No node can pass its RAM: pools refuse, and the logs keep what they turn away. Too little memory
shows as lateness instead. Of 100 cases with 1.3 to 3.8 KB and bursts of up to 60 times, 6 ran late, all with
a queue under 520 bytes. The best predictor that we found is a cluster's burst times its hops, over the queue:

| refuse above | in the last 50 cases: late, yet admitted | refused, yet on time |
|---|---|---|
| 4 | 0 | 16 |
| 15 | 3 | 0 |

A refusal for memory applies to every deployment, and breaks a promise if it is wrong, so we took 15. Nodes
with under 2 KB can therefore be admitted and then be late in a burst. They say so in their reports.
