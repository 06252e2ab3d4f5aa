# After a change of a table or a text, a query's windows came out of order

**How it showed.** A lookup table was loaded that no longer had one gauge, whose radio was then off. The window from 420 s was reported before the one from 390 s. After an outage of the base, three windows overtook it.

**Found by.** An independent tester of the core.

**Cause.** A new table or text is a new entry of the catalog, and order was kept only within an entry. The old one's last window waited for the gauge, and the new one's first did not.

**Fix.** A window also waits for those of the query's earlier texts that end no later, and for their answers. It cannot wait for one that ends later, as when an hourly window is replaced by a short one: there, the order is that of the windows' ends.

**Test.** `test_a_new_text_waits_for_the_last_window_of_the_old_one_which_lacks_a_source` and the next, in `tests/stories/test_slow_answers.py`.

**Cost.** A new text's first reports may wait, up to the deadline of the old one's last window, or for its slow answers. Once one of those has overrun, it waits no more.

**Independent check.** It found that a mended text waited over six minutes behind the overruns of the one that it replaced. Such a text now passes over its remaining windows, which are tried later
(`test_a_text_that_overruns_makes_way_for_the_one_that_replaces_it` in `tests/base/results/test_overruns.py`).
A second check found that, beside other slow queries, even the passing over waited 166 s for a thread. It now needs none. A text that is slow, but never overruns, is still waited for.
