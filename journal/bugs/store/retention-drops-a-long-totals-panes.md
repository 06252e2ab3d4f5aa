# Under retention, a total that began at once lost its first days at each restart

**How it showed.** `keep_days` was 2, and a total of 3 days began at once. A gauge was cut off, and kept its 1,505 mm. After a restart or a change of the fleet it had 1,229, with a gap of twelve hours.

**Found by.** An independent check of the operator's tools.

**Cause.** Evidence below the store's floor is not believed, since its readings may have gone. That held too for what was fetched from there afterwards: it was committed, and then removed or never read.

**Fix.** Evidence has a floor of its own. Before anything is saved for a total that reaches below it, one commit cuts the old evidence off there, and lowers it. Exports and questions keep the floor that never falls.

**Test.** `tests/stories/test_totals_under_retention.py`. Its second test fails if the floor is lowered without the cut.

**Cost.** What was fetched stays for as long as that total's reports do. The stored floor has one more number.

**Tried and failed.** Nothing. To read just the panes from below the floor would have left out their lapses, and retention would still have removed them.
