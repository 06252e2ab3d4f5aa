# Drawing windows, faults and changes together

**Problem.** A wrong total, marked complete, had passed thousands of [swarm](swarm.md) seeds. It took a window of over five minutes that ends in mid-round, a boot at that very end, and a lost batch one window later.
The swarm's trials seldom have such a window, and never change a text or a table.

**Chosen.** Separate draws, on seven nodes (`tests/support/combinations.py`). So no seed of the swarm changes its meaning, and a trial of 50 minutes takes 10 to 20 s.
Each has two to four totals or rolling joins whose windows are multiples of one awkward pane. Faults are aimed at the panes' edges, or come as up to twelve reboots in a row.
Texts, a table and the fleet change at any time. The verifier judges every report against DuckDB. CI runs 13 seeds, and this runs more:

    python -m tests.support.combinations FIRST COUNT

| code | seeds | result |
|---|---|---|
| `a52fd728` | 6, 7, 14 and 29, picked because a gauge boots or wakes at a window's end | 6 and 7 have false totals |
| with the fixes to subtotals, inheritance and slices | 1 to 65 | 25 found [a request that repeats itself](../bugs/lateness/widened-request-repeats-itself.md) |

**Not drawn.** Totals of over a day, several gateways, added nodes, questions about the past, faults of the base's disk, and upgrades.
