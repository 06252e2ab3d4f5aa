# Five minutes of two gauges side by side cost a station its series for good

**How it showed.** A gauge was added at Mill, and the old one retired five minutes later. Every PI file, of any span, then had `node1` and `node3` in the place of `Mill`.

**Found by.** An independent test of the released programs.

**Cause.** A code was given to no node if two had ever overlapped there.

**Fix.** In [each version of the fleet](moved-gauge-takes-its-past-to-another-fews-series.md), the node that has been at a station longest speaks for it. A second goes by its id until the first leaves. If it was there for the whole of the window in which it takes over, that window has its value.

**Test.** `tests/serve/test_export_changes.py`: `test_a_gauge_that_stood_beside_the_old_one_takes_its_series_over`

**Cost.** None. Two that came together still keep their ids when one leaves, since an import has been told to map those.
