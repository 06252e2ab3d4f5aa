# A guard inside the value or beside `covers` cleared a flood, and a blank went uncounted or unnamed

**How it showed.**

- A river stood at 3 m while its sensor's `valid` fell to 0. The alarm cleared if the guard was in a `FILTER` or a `CASE` of the value, or if the rule stated any `covers`, as the fifth desk rule does.
- Under `mm > lim OR mm > 50`, a load blanked a limit and filled in a note elsewhere. That gave an all-clear. A load that raised a limit and blanked a note held the alarm.
- A load blanked the limit of `max(mm) / lim`, which only the rule's thresholds tested. It named nobody, though that gauge could raise nothing from then on.

**Found by.** [An independent check](../../checks/2027-01-10-fixes-to-alarms.md).

**Causes.** A column that only chose the value's readings counted as part of it. A `covers` was believed of every column. The empty cells of all columns were one sum. And a source counted as watched if it could have a row, even one with no value.

**Fix.** A column that is only in such a test is a side column. A `covers` is believed of the value's columns and of those that it names. Empty cells are counted for each column that the query reads. Under thresholds, a source is watched only if its row can have a value.

**Test.** In `tests/stories/test_hidden_floods.py`: `test_so_does_one_inside_the_value_or_one_that_covers_says_nothing_of`, `test_an_empty_cell_that_the_query_does_not_read_decides_nothing` and `test_so_it_does_if_only_the_rules_thresholds_test_the_value_that_is_lost`.

**Cost.** A rule with a `covers` and a side column that this does not name is now tried as one with none is. That takes as long, and holds the same doubtful cases. Naming the column, or `covers = true`, ends that.

**Left.** A value that is only a count says nothing of which column is the guard, so it is as no value: `low-guard-clears`.
