# A total that lacked a reading was reported complete

**How it showed.** Windows of 450 s ran beside a query that made rounds last 20 s. A gauge booted as one window ended, and slept over the end of the next. That one was revised to `complete`, with 44 of the gauge's 45 readings.

**Found by.** An independent check.

**Cause.** A source read its log to the end of the *round*, and sent a subtotal for each stretch. The stretch after the window's end had nothing of that window, so its subtotal was empty. The base files a subtotal by its start, and took it for the next window's first seconds.

**Fix.** Each window is read by itself, from its own start to its own end (`node/subtotals.py`). The base also counts no empty subtotal that ends within the round in which its window began, since stores hold such subtotals.

**Test.** `tests/stories/test_subtotals.py::test_a_boot_as_one_window_ends_takes_no_reading_from_the_next`, and `tests/base/evidence/test_intake.py::test_an_empty_subtotal_within_the_round_in_which_its_window_began_counts_for_nothing`. Seeds 6 and 7 of [the drawn combinations](../../decisions/combinations.md) give false totals at `a52fd728`.

**Cost.** A source reads its log once for each length of window that is due, not once for all. A report that was already published as complete stays as it is.

**Tried and failed.** Nothing.

**The same mistake elsewhere.** A batch shows that a window had no reading only if its round had none. So a sensor that was dead for a whole window, and worked again before that round ended, was not in `no_reading`. Its source now says so in a note (`Source._idle_windows`, `test_a_dead_sensor_is_listed_though_it_works_again_before_the_round_ends`).
