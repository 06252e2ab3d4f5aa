# A listing that needed nine tenths of every round was admitted, and was late

**How it showed.** Fifteen probes, five hops out, sample five times a second off the grid. On some seeds, several first reports named sources as `late`.

**Found by.** Not recorded. It was a known issue.

**Cause.** The limit was a whole round. A wave that is slow by chance brings requests, and if the next round is as full, there is no room to catch up.

| priced, of 30 s | runs | late | slowest report |
|---|---|---|---|
| 26.6 s | 6 | 1 | 78 s |
| 25.1 s | 20 | 1 | 74 s |
| 24.5 s | 6 | 0 | 33 s |
| 23.4 s | 20 | 0 | 33 s |
| 22.8 and 20.3 s | 12 | 0 | 26 s |

**Fix.** What is sent in every round must fit four fifths of it. A round in which all windows end, or a cluster bursts, may still take the whole.

**Test.** `tests/planner/test_prices.py::test_a_listing_that_is_only_just_admitted_is_on_time_whichever_frames_are_lost`, and the next for one that is admitted. Two tests of replacements began with a load of 25 s, which is now refused. They sample less often, and assert the same.

**Cost.** A steady load of 24 to 30 s is refused, with no override, though it is mostly on time. Drawn workload 954, which was refused for energy, is now refused for air time too.

**Tried and failed.** A limit of 0.85 would have admitted the second row.
