# Keeping failed seeds as scenarios

**The problem.** The 97 seeds that had ever failed were kept as numbers. Giving the probes realistic
noise, or letting the swarm draw one more thing, would have turned each into another scenario, and the
tests would have stayed green while they no longer tested what had failed. 43 of them have 900 nodes.

**Options.** Sizes are of the readings and history of 11 of the 900-node seeds.

| | MB | |
|---|---|---|
| keep a copy of the old generator | 0 | 1,000 lines that must never change, and NumPy does not promise the same random numbers for ever |
| scenario folders as they are written | 9.5 | 46 MB for all seeds |
| the same, in xz | 8.7 | Parquet has already compressed them, badly |
| uncompressed Parquet with delta encoding, in xz | 2.9 | |
| the same, with values split into byte streams | 2.6 | still an ordinary scenario after `tar xf` |
| a format of our own: byte planes of differences, in xz | 2.1 | needs its own reader |

Rounding the readings or dropping the history would save more, but the planner reads both, so the run
would no longer be the one that failed.

**Chosen.** Byte streams in xz (`lab/archive.py`). All 97, and seeds 1 to 12 that the tests ran besides, take
12.1 MB, with every value as the generator gave it at `80551f9`. A burst length has moved from `[radio]` to
`[air]`. The swarm saves a new failure in the same form.

**What is not frozen.** A rehearsal aims one fault at a relay that holds a frame. For the small seeds that fault
is saved as it fell at `80551f9`; under another protocol the relay may be idle at that moment. In 20 of the
900-node seeds it is still found by a rehearsal at each replay, from the same random numbers as before. So it
follows the protocol, and its length depends on `draw_fault`. All their other faults are saved.
