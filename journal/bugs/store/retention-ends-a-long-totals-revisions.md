# With `keep_days`, a long total over reports was never revised

**How it showed.** A total of 50 hours over another query's reports, with `keep_days = 2`. A gauge was away over its end. The input was completed, but the total named the gauge for good.

**Found by.** An independent check, on real processes.

**Cause.** Retention held the reports of a reader's next window only. The floor passed the start of the incomplete one within a minute, and it was given up.

**Fix.** An open window over reports is held too, while a window of the mesh within it may still be revised, or has been and the reader has yet to follow.
To hold every open one would keep everything for good, once a gauge was retired with a window incomplete.

**Tests.** In `tests/base/test_retention.py`: `test_a_total_over_reports_that_outlasts_the_period_is_revised_and_then_goes`, and `test_but_a_gauge_that_is_retired_does_not_hold_its_reports_for_ever` for the other side.

**Cost.** The store keeps up to one such window's length more.
