# Retry at each hop

> Partly replaced: loss is still repaired hop by hop, but for waves by NACKs, not acknowledgements. See [docs/protocol.md](../../docs/protocol.md#waves-and-nacks).

**Problem.** At 15% loss, a frame crosses 12 hops one time in seven, and so does its receipt.

**Measured** with two minimal programs on the emulated medium (`meshjoin bench retries`): one full frame over
a line of 12 hops, with acknowledgements and receipts counted.

| loss | hop by hop: frames | mJ | end to end: frames | mJ |
|---|---|---|---|---|
| 0% | 24 | 37 | 24 | 38 |
| 5% | 26 | 41 | 48 | 86 |
| 15% | 31 | 50 | 331 | 698 |
| 25% | 38 | 63 | 3,732 | 8,329 |
| 40% | 54 | 93 | one message in 100 hours | |

End to end does not win even without loss, since its receipt takes as many frames as the acknowledgements.
With a free receipt that is never lost, it would still take 40 frames at 15%, by arithmetic.

**Chosen.** Links retry, and nothing is acknowledged from end to end. The base knows what it lacks, and asks
for just that, so the end-to-end check costs nothing while nothing is lost.
