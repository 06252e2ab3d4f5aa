# Quick tests, and a shorter CI

**Problem.** At 26dd028 `make test` ran everything: up to two hours on a laptop, and 27 minutes in CI on 32 cores.

**Where the time goes.** Each test was timed at 26dd028, on a machine of 32 cores under a load of 25 to 70, so all are on the high side.

| | tests | seconds |
|---|---|---|
| saved trials of 900 nodes (34 timed, at 154 to 546 s; the other 16 taken as 300) | 50 | 14,700 |
| small saved trials | 76 | 1,200 |
| others of 10 s or more | 115 | 2,900 |
| of 1 to 10 s | 929 | 2,700 |
| of under 1 s | 2,864 | 440 |

That is 11.4 minutes of 32 cores, two thirds of it in large trials. No test failed under that load, the saved trials apart, which were timed separately.

## The order

These are from a model of xdist's schedulers, fed those times with 20% of noise, 30 times. None is a timed CI run.

| on 32 workers | median minutes | worst |
|---|---|---|
| work stealing, as before | 18.1 | 21.6 |
| one test at a time, in the files' order | 16.0 | 17.7 |
| the longest first | 17.0 | 18.8 |
| **the longest first, each followed by a quick one** | 11.5 | 12.0 |

Work stealing divides tests by count, and the trials lie side by side, so they start late and run two to a worker. Sorting alone was the obvious fix, and gains little:
a worker claims two tests at once, so the longest two run one after the other. A quick test between them undoes that, with no scheduler of our own.

The model does not explain all 27 minutes. Spinning threads, below, and 32 trials that share caches are guesses at the rest.
On 16 cores it gives 23 minutes, and on 2, where the large trials are skipped, 60, whatever the order.

## What every process paid

On 51 tests of the command, real processes and the planner, with four workers on a machine of 32 cores. One run each.

| | wall s | processor s |
|---|---|---|
| as before | 37 | 153 |
| one thread for arrays | 28 | 81 |
| bytecode compiled beforehand | 36 | 140 |
| both | 29 | 75 |

The command already asked for one thread, but pytest's workers and their children did not. Bytecode matters only where `PYTHONDONTWRITEBYTECODE` is set.
DuckDB was suspected, wrongly: it already has one thread. So were fixtures: the dearest that is shared, a Ray cluster, takes 8 s.

Lint now runs beside the tests. Saved trials run in a niced child, so that tests in real time get the cores first. Neither gain was measured.

## Quick or slow

| option | |
|---|---|
| a marker on each slow test | hundreds of edits, which go stale unseen, and give no order |
| by folder | nearly every folder has both kinds |
| times kept in pytest's cache | a fresh clone, as in CI, has none |
| **a measured list, by the test's name** | one command renews it, and it gives the order too |

A test counts by the mean of its cases, so a new saved trial is slow unasked. A new test counts as quick, which is the weak point.

| `make test`, pinned to four cores that other work shared | load | |
|---|---|---|
| slow from 1.5 s | 35 | 4 min 28 s |
| slow from 1 s, with some new tests unlisted | 45 | 4 min 26 s |
| the same, with 206 more unlisted, which took 626 of the 1,347 s | 45 to 70 | 6 min 20 s |
| with those listed | 60 to 70 | 4 min 32 s |

## Timed

`.ci/run` in a clean clone of `f0bb0062` took 11 min 49 s on 32 cores, installing included, for 4,800 tests, with four recorded meshes beside it for the first half.
At `bde35795` it took 16 min 2 s, while other trials used a quarter to a third of the cores.
