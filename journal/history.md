# What a station's page may claim

**Problem.** A chart of a station's readings would mislead. In 47 minutes of the preset `dry` the base got none at all, and under `storm` 9% of them, all
from the wet places. The ledger knew when it had every reading, but let that go after ten minutes. And it held no band for a dry gauge, since the proof needs only
to know that the gauge could not have matched.

**Where bounds come from.** We could have had nodes send their range in each round, but that spends energy on a page that is seldom opened. Instead
bounds are worked out from the batches that come anyway (`base/history/bands.py`). The tempting rule is that a source which sent nothing failed every
filter. That is false: it may have passed, and met all its partners on the way with no match. The rule holds where a partner was not covered by the batch,
since the tuple would then have been held. A dry gauge's probes are asleep, so it holds just where it is needed.

| share of the time after warm-up, 900 nodes | gauges: measured | bounded | probes: measured | bounded | unknown |
|---|---|---|---|---|---|
| `dry` | 0 | 100% | 0 | 0 | 100% |
| `storm` | 11% | 89% | 10% | 2% | 87% |
| `front` | 38% | 62% | 33% | 11% | 55% |

Every span was held to the readings that the emulator's nodes had saved, in those three runs and in the drawn trials of seeds 1 to 200, with their faults.
In the trials 75,118 readings that the base lacked lay in a bounded span, and each was within its bounds. None lay in a span that was called measured.

**Keeping it.**

| option | |
|---|---|
| keep the evidence as it is | 2.4 (dry) to 5.8 MB a day, and each page would work the bounds out again, at two to five seconds for each hour |
| condense it on the base's loop | the same seconds, on the loop and in every simulation |
| a thread that follows the evidence | a revision's evidence can be let go as soon as its window closes, so it could be missed |
| chosen: a copy waits in the store until a thread has condensed it | 0.1 to 0.6 MB a day. A page of the last hour takes 5 to 20 ms, and all the tooltips 8 to 60 ms |

**Left as it is.** A question about the past does not read the history, so a fetch also brings again what was measured between two gaps. Its estimate counts that.
Totals that the mesh has summed give no bounds.
