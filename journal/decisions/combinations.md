# Drawing windows, faults and changes together

**Problem.** A wrong total, marked complete, had passed thousands of [swarm](swarm.md) seeds. It took a window of over five minutes that ends in mid-round, a boot at that very end, and a lost batch one window later.
The swarm's trials seldom have such a window, and never change a text or a table.

**Chosen.** Separate draws, on seven nodes (`tests/support/combinations.py`). So no seed of the swarm changes its meaning, and a trial of 50 minutes takes 10 to 20 s.
Each has two to four totals or rolling joins whose windows are multiples of one awkward pane. Faults are aimed at the panes' edges, or come as up to twelve reboots in a row.
Texts, a table and the fleet change at any time. The verifier judges every report against DuckDB. From seed 10,000, half also retire one or two sources near a partner's fault. CI runs 19 seeds, and this runs more:

    python -m tests.support.combinations FIRST COUNT

| code | seeds | result |
|---|---|---|
| `a52fd728` | 6, 7, 14 and 29, picked because a gauge boots or wakes at a window's end | 6 and 7 have false totals |
| with the fixes to subtotals, inheritance and slices | 1 to 65 | 25 found [a request that repeats itself](../bugs/lateness/widened-request-repeats-itself.md) |
| `dfaf71a3` | 259: 1000 to 1082, 2000 to 2086, 3000 to 3088 | 1069 and 3037 [blame a leaver for its partner](../bugs/answers/leaver-is-blamed-for-its-partner.md). Both hold with the fix |
| that, with the changes of `892e2e20`, which also make the verifier stricter | 107: 11000 to 11037, 12000 to 12036, 13000 to 13031 | all hold |
| `10c3b903`, compiled | 70: 21000 to 21016, 22000 to 22016, 23000 to 23016, 24000 to 24018 | all hold |
| `de43d95e` | 185: 31000 to 31047, 32000 to 32046, 33000 to 33046, 34000 to 34042 | all hold |

That is 621 fresh seeds, 362 of them since the fix. [Another 1,008](../checks/2027-01-09-thousand-seeds.md) followed, with wider draws from seeds 50,000 and 60,000. Of those from 70,000, seed 70686 showed [a fault of the checker](../bugs/verify/checker-wants-a-guess-of-no-reading.md).

Another 529 all held:

| code | seeds |
|---|---|
| `74134a38` | 221: 110000 to 110106, 111000 to 111113 |
| `cd4deff6` | 85: 112000 to 112042, 113000 to 113041 |
| `cbc3fa4d`, before a rebase | 55: 114000 to 114036, 115000 to 115017 |
| `05f96274` | 168: 116000 to 116065, 117000 to 117051, 118000 to 118049 |

The draws give each gauge one row of the table. So a scratch variant gave two gauges up to five, added texts that gain a condition or move from the base into the mesh, and always retired a source.
Two of its first 37 seeds found [a weight that had a scale](../bugs/answers/weight-has-a-scale.md). With that fix, 116 held, those two among them. The variant is not among the tests.

**Not drawn.** Nodes that never return, totals of over a day, several gateways, added nodes, questions about the past, faults of the base's disk, and upgrades.
