# A second attack on lateness, and what is still late

**Problem.** After [the first](lateness.md), two saved trials and about one in nine drawn trials of 900 nodes still named a reachable source. The aim was none of the first, and one in forty of the second.
**That aim is missed.** Saved trial 641 is mended and 120 is not, and the drawn trials fail no less often than before.

**Method.** We read a trace of the base's decisions and of the frames by kind for each late window, mended what it showed, and ran the trials again on about 200 cores.

| what the traces showed | the mend |
|---|---|
| The answers to a roll call took the air of a round, and the base took the queued ones for failures | A source answers with one bit of a set that relays merge, and send first |
| A base that had restarted could not read the waves, which continued rounds that it had missed | Its roll call asks for a key frame, and it reads the batches of its last five plans |
| A batch that found no way was dropped, and its hundreds of sources were asked one by one | It is parked until the next flood, and relays [replay](repair-cost.md) what an outage has lost |
| A whole new tree took the air of a round, and looped while its orders travelled | It is laid a part in each round, from the base outward |
| A base with no survey spent half the air on hellos while windows fell due | Hellos give way to windows |
| In harsh air, two round trips did not fit before the deadline (trial 641) | A source that is asked also sends what it has measured since |
| Neighbours in one burst overflowed the relay that they share | They take turns |
| A base on a mast probed the many nodes that only hear it | Such links are not tried as a last resort. Of 41 drawn trials with a mast, 7 then failed, not 10 |

Tried, with no gain that we could tell from luck: batches of at most 12 or 16 frames, and holding a tuple in every round of its window (`62b03ce`).

## Every attempt

Failures of the trials that finished or ran out of time. From the seeds in the 5000s on, the swarm also draws long and sliding windows over joins, so those trials are not the same kind as the earlier ones.
Several rows are versions between commits.

| version | saved small | saved large | hard small, other air | drawn large, seen before | drawn large, fresh | drawn small |
|---|---|---|---|---|---|---|
| before | | | 19 of 300 | | 31 of 240 | |
| first mends | | | 14 of 150 | 17 of 116 | | |
| second | | | 11 of 150 | 18 of 116 | | |
| third | | | 9 of 150 | 17 of 116 | 11 of 140 | |
| three for harsh air | | | 9, 9 and 4 of 144 | | | |
| all of those together | | | 3 of 100 | 40 of 255 | | 2 of 400 |
| with their faults mended | 2 of 73 | 3 of 42 | 1 of 116 | | 10 of 117 | |
| with digests, from seed 5001 | 0 of 68 | 0 of 40 | | | 13 of 110 | 0 of 551 |
| with the fitted code | 0 of 75 | 2 of 43 | | 14 of 58 | | |
| with priority for batches | 0 of 73 | 1 of 41 | | 8 of 53, and 11 of 56 without | | |
| with replays, from seed 6001 | 0 of 73 | 2 of 41 | | | 18 of 116 | 1 of 580 |
| with [their two mends](repair-cost.md#replays) | 0 of 72 | 0 of 42 | | 10 of 54 | | 0 of 290 |
| `8d31ae9`, from seed 7001 | 0 of 75 | 1 of 43 | | | 43 of 284 | 11 of 8,851 |
| with the mend for masts | 0 of 75 | 1 of 43 | | | | |
ROWS

Sixteen of the 300 large trials and 1,149 of the 10,000 small ones at `8d31ae9` were lost with the machines that ran them, so the failures may be undercounted. Of its 11 small failures, 5 were late, 1 had a query suspended for
an answer of over 64 MB, and in 1 the verifier's own DuckDB filled the disk. That killed the other 4, which hold when run alone.

One trial of the version with replays gave [a wrong answer](wrapped-times.md).

**The saved trials hold partly by luck.** Trial 353 failed in two of these versions, for no change that was aimed at it.

## What is still late

LATE

## Days

By the referee, on the mean of seeds 1 to 3, at `8d31ae9`. Every promise held in all 125 runs: its 34 scenarios, seeds 1 to 10 of the seven with the most faults, and `flags-sliding` and `totals-long` with the faults of
`totals-chaos` and of `scatter`. With no faults and no bursts, every window was complete within 25 s. The runs in real processes, `run --speed 10`, were not repeated.

| scenario | days | asked for | before | | scenario | days | asked for | before |
|---|---|---|---|---|---|---|---|---|
| flags-sliding | 558 | 535 | | | cloudburst | 528 | 500 | |
| totals-long | 515 | 515 | | | cloudburst-tight | 530 | 450 | |
| crosscheck-sliding | 517 | 515 | | | flags | 604 | 580 | 591 |
| heavy | 347 | 290 | | | totals | 564 | 545 | 535 |
| tarrow | **570** | 590 | 551 | | villages | **128** | 140 | 98 |
| dry | 639 | 635 | 639 | | long-valley-damage | 179 | 170 | 166 |
| front | **377** | 380 | | | chaos | **232** | 260 | 229 |
| patchy | 481 | 480 | | | scatter | **195** | 230 | 185 |

Five are missed, and three more hold by two days or less. Battery nodes find 95% of the matches of `flags-sliding`, and 97% of those of `totals-long`. [Repair](repair-cost.md) explains `scatter` and `villages`.
`chaos` lasted 250 to 255 days before the last change to the planner's costs. Part of that loss is from the base taking calm air for harsh, which is not mended.

Simulating `tarrow` takes 171 s, against 94 s at `3b79857`, as medians of three runs in turn (162 to 171 s, and 93 to 96 s). It was to be no slower.

## Noticed, and left

- An installed deployment makes no survey of its links. In the first ten minutes of a storm its hottest node [drew 0.43 mW, not 0.23](gateway.md).
- About 50 changes to the fleet fill the flash that holds the query plan, and reports can be late while it is sent afresh.
- One hole in a source's log keeps it out of the batch for the whole of a long window.
- The node's test that a follower stays awake was replaced by a narrower one at the base, which now sends followers to sleep.
- `base/program.py`, `base/results/windows.py`, `node/program.py` and `node/fragments.py` each hold more than one subject, and the base and the node assemble the same network stack twice.
