# A window has one state, and its evidence is kept from one judging to the next

**Problem.** Under wide damage, a base of 10,000 nodes needed 26 processor seconds for a round of 30, to digest 52 KB. Any arrival cleared every view of the evidence, so each window with news was judged from nothing,
five times a second. And a window's state was which of eight collections held it, which five modules changed. Nobody could say what would wake one.

**Method.** `tests/outside/tapes.py` records all that a simulated base is given, and plays it to a base alone. It notes a digest of all that the base sends, with its times, and one of its reports, for each round.
The tapes were made at `3ef1e398`. Each change was laid over that commit by itself, so that the frames could be held equal. Times are the loop's processor seconds, with the compiled codecs, one run each,
at a load of 35 to 60 on 32 cores. Parts are from samples of the stack. Repair was not changed here, so it shows the noise: 4%.

## Where the time goes

Province-damage, the eleven rounds from second 1,650, in which 500 nodes are destroyed.

| seconds a round | `3ef1e398` | now | by what |
|---|---|---|---|
| judging | 4.85 | 2.45 | a view takes over from the one before it, and works out only the stations that have spoken. A rolling join keeps what its batches and slices say |
| partners of the few sources that a late window awaits | 2.24 | 0.08 | kept with the verdict. They were looked up in every turn, each time with new views |
| answers, but for DuckDB | 2.03 | 0.56 | digests are joined as arrays, and not pair by pair in fractions: 1.67 to 0.19 |
| statements | 0.53 | 0.48 | |
| intake | 1.39 | 1.34 | |
| waits, planning, commits and the rest | 4.1 | 4.1 | |
| **all but repair and health** | **15.1** | **9.0** | |
| repair and health | 10.8 | 11.2 | |
| **all; the worst round** | **25.9; 36.4** | **20.3; 24.8** | |

Frames, their times and reports were the same in all 67 rounds up to the restart, and the reports in the three after it. On shire-damage, with 3,000 nodes, all were the same in 74 rounds, the restart among them.

## The states

`base/results/window.py` has eight states and eighteen transitions, and only `Incomplete.apply` makes one. It keeps the indexes by state, which the others can only read. What was found of a window's pairs is one value, its `Verdict`,
which a window at rest drops. By itself this changed no time, and was not meant to.

**A wrong guess** was that unreported windows could sleep until a source speaks. Their verdicts do. But whom they may name goes by how long each source has been silent, which changes in every turn for every source that is away.
So `Waits` is still asked in each turn, which costs 1.1 s a round.

## Digests as arrays

A node joins two digests by the term of their means, which are fractions. At the base each row becomes a few whole points with weights: the mean rounded down, and a step up that carries the remainder.
The term is linear there, so the sum is the same. Sums that may not fit 64 bits are made in Python's integers.

## Found on the way

Admission kept seven cores spinning: 418 processor seconds for shire's 120 queries, in under a minute. They were OpenBLAS's idle threads. The tapes are played with one.
