# Measuring the wait

**The problem.** A large trial passes or fails, and takes minutes. One hard trial in three fails, and which one is mostly luck: a change to
the link estimator seemed to mend three incidents, and gained nothing on new seeds. So repair was patched seed by seed, with no measure of progress.

**The choice.** `meshjoin swarm` measures each window's wait, which gives some 30 figures for a trial in place of one.

| what counts as lacking | why not, or why |
|---|---|
| the delay of the first report | a window that may rightly name a dead source is often held until its deadline, in case that returns |
| what the base itself calls urgent | a design could gain by believing more sources to be cut off, and the figure would change its meaning with every design |
| the sources that the base would ask, less whom the verifier would excuse | tried first. A pair may wait on the living partner of a dead source, although a report may name the dead one |
| **the unsettled pairs of which the verifier would excuse neither source** | it rests on the faults, and on nothing that the base believes |

The stopwatch looks at the base's open windows twice a second, and changes no frame. So a wait is up to 0.5 s too long. No wait is shorter than
the time until its window is opened, which is when the wave is in, or after 15 s. At first, windows that ended while the base was down
were counted too. They made up half of the long waits, although they may name anyone, so they are left out.

`--compare` draws whole trials for its intervals, because one incident delays several windows in a row.
