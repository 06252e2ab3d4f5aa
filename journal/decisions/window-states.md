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

**On 900 nodes it gains nothing that shows.** Fifty rounds of `chaos` with faults, from a tape, uncompiled, on an idle machine, before and after in turn: 0.64, 0.60 and 0.53 s a round before, and 0.73, 0.62 and 0.58 after.
So the new code was slower in each pair, by less than the runs differ. Compiled and side by side, with the changes for a restart too, it was 0.52 before and 0.48 after, and no part that was changed had become dearer. Frames and reports were the same in all.

**Kept against fresh.** In 14 new seeds of the swarm, every third judging was repeated with no kept view. All 3,641 gave the same pairs and needs, and every promise held.

## The states

`base/results/window.py` has eight states and eighteen transitions, and only `Incomplete.apply` makes one. It keeps the indexes by state, which the others can only read. What was found of a window's pairs is one value, its `Verdict`,
which a window at rest drops. By itself this changed no time, and was not meant to.

**A wrong guess** was that unreported windows could sleep until a source speaks. Their verdicts do. But whom they may name goes by how long each source has been silent, which changes in every turn for every source that is away.
So `Waits` is still asked in each turn, which costs 1.1 s a round.

## Digests as arrays

A node joins two digests by the term of their means, which are fractions. At the base each row becomes a few whole points with weights: the mean rounded down, and a step up that carries the remainder.
The term is linear there, so the sum is the same. Sums that may not fit 64 bits are made in Python's integers.

**A wrong answer, for half an hour of the history.** The arrays counted matches at the means. Another change, made at the same time, let a least or a greatest be joined by its ends alone, for which the means are 0.
Each was right by itself. `tests/query/test_uses.py` showed it, and `4a8744bc` lets the ends say which groups match. The tapes could not, since they lay one change over an old commit.

## Found on the way

Admission kept seven cores spinning: 418 processor seconds for shire's 120 queries, in under a minute. They were OpenBLAS's idle threads. The command has only one, and the tapes are now played so too.

Admitting province's 400 queries takes the loop 126 s, of which 121 are `objections`: each admission places all the running queries anew. `choice.choose` is 65 s of that. To price several at once would end the square,
but orders are given and confirmed one at a time, and a set that fits does not prove that each first part of it does. Not built.
