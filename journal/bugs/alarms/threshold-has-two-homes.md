# A rule's levels and its query's filter contradicted each other, and judged texts that they were not set for

**How it showed.**

- An alarm from the console's form, advisory at 10 and clearing at 5, was lowered to 3 and 2 in its tab. The SQL kept `>= 5`, so at 4 mm the place had no row, and got the all-clear.
- `>= 10` was changed to `>= 6` in the text. The rule kept its threshold of 10, so 8 mm gave a row and no alarm.
- `new-value-column-pages-every-gauge`: a rule was moved to a column that only the new text had. Each row of the old text then matched, and every dry gauge was paged. So it was when a threshold moved from the rule into `HAVING`.

**Found by.** An independent check.

**Cause.** The level stood in two places, and nothing compared them, or could change both in one commit. And a replaced text, which counts until its successor's first window, was judged by a rule that was written for the successor.

**Fix.**

- `base/alarms/levels.py` finds the number at which a query's filter cuts off the rule's `value`. A rule or a text that makes a level unreachable is refused. It follows plain comparisons through aggregates, subqueries and inputs, and refuses only what it has proved. It sees through [rounding and a change of unit](levels-of-another-measure.md), and through no other function.
- Where such a pair runs all the same, its windows are unknown, and say why. That covers the old text's last two minutes, `alarms.toml`, and rules that are already stored.
- A replaced text keeps the levels of its own last rule, if it lacks the new `value`, or if the new rule has no thresholds and its own had.
- `PUT /alarm-rules` replaces the text too, given its `version`. Both of the console's editors move the other number with it, if the form wrote the text. For any other text, a new filter that the rule overrides gives a warning.

**Test.** `tests/base/test_levels.py` and `tests/serve/test_console_levels.py`.

**Cost.** A rule such as "threshold 0" over `HAVING total > 10` is now refused, and one that is stored no longer clears until it is set again. One more key of the state.
