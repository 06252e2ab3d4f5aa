# A pause lost what only the base still had

**Found by** an independent check, twice: `pause-forgets-a-long-totals-panes` and `pause-forgets-a-drowned-gauges-rain`.

**How it showed.** A total of over a day was paused for five minutes and resumed. The hours that the logs no longer held dropped out of it, and were a `hole` for good.
In the other case a gauge sent its subtotals of a cloudburst and was washed away. After a pause of three minutes it was `excluded`, and no alarm was raised.

**The causes.** There were three, and the cases showed only the first.

1. A version inherited only from one that had ended in the two minutes before it came (`Catalog.with_forebears`).
2. When the store lets go of old evidence, it keeps the panes of running long totals alone. So a longer pause lost the last pane of a long total, and all the subtotals of a shorter one.
3. From reading: `keep_days` spared only the spans of running totals.

**The fix.** A version inherits from the last that ran, whenever that ended, if its first window reaches back so far. `Catalog.paused` gives the versions that a resumption would inherit from.
Their evidence stays in the store, and from `keep_days`, until the next window to end has passed the pause.

**The tests** are `test_panes_outlast_a_pause` and `test_so_do_the_subtotals_of_a_gauge_that_was_washed_away`, in `tests/stories/test_inheritance.py`. With only the first cause mended, four of their five cases still failed. The third cause has no test.

**What it cost.** A paused query holds the disk that it would hold if it ran, for one window's length at most. A base that starts meanwhile plans it once.
