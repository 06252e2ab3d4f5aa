# Needless doubt held alarms open

An alarm that never clears hides the next flood.

**Found by.** An independent check, on real processes.

| name | cause | fix |
|---|---|---|
| `stopped-probe-holds-a-dry-gauge` | A report's "no reading" was a doubt before anything asked whether the partners were dry | In a query that pairs its sources, the examination decides |
| `failed-thermometer-holds-a-derived-alarm` | Every column of every table counted for a rule over reports | Only those that its inputs name |
| `replaced-gauge-never-clears-its-station` | A window that spans a swap has both gauges, so the new one was not seen as a successor | One that came with the change which retired the old, or later, is one |
| `added-gauge-holds-its-catchments-all-clear` | Samples were due from the window's start | They are due from its first reading, unless it fills a spot that went unmeasured |
| `hourly-gauge-beside-a-faster-never-clears` | An import took the median of all gaps for the period | It takes that of the slowest station which keeps a pace, and the faster are bursts |
| a forecast joined by converted times | `epoch_ms` passed for an aggregate, and `INTERVAL 1 HOUR` for a misreading of the text | Both are known |

The first try at the added gauge excused every new one. An old test then cleared in a flood, at a spot that had gone without a gauge for some minutes.

**Test.** `tests/stories/test_believed_readings.py`, `tests/scenario/test_import_periods.py` and `tests/query/answers/test_covers.py`.

**Cost.** A place with a stopped source fetches its partners' readings in each window. An imported table of mixed periods waits `clear_after` of the slowest to clear.
