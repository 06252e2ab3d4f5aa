# A store that grows all season

**Problem.** Reports and readings are kept for good, and no test runs 40 queries for more than a few hours. So we
measured how fast the store grows, and what a restart does with one that holds ten days of reports (892,800).

| at a restart | before | at `f46000f` |
|---|---|---|
| finding the open windows, before the base can listen | 1.5 s | 0.1 s |
| counting reports for the metrics, before the API answers | 14 s | 0.01 s |

Both read every report, so after 180 days they would have taken about 28 s and four minutes. That mattered more
than the disk, which we had expected to be the trouble.

**Chosen.** The store keeps its own totals, in the transaction that adds a report, and the search for open windows
begins a day back. Readings are compressed with zlib at its quickest level: the demo's 210 KB became 51 KB, in 3 ms.
Column by column it was 44 KB, which was not worth a second layout. What remains is 9 MB a day of reports, and
from 0.4 (dry) to 19 MB (a front) of readings.

**Not built: pruning.** A season takes at most 5 GB in the weathers measured. Streams, MQTT and downloads all rest on
an unbroken chain of reports and rows that never change, so each would need a way to say "gone".
