# An independent check of the fixes to alarms

It read the changes to alarms since `9ef89c69`, and drove `serve` and `emulate` as separate processes through the API: 23 rules with a guard or a spoilt table, replaced texts, and one upgrade. Each find was repeated, and held without its trigger.

| find | outcome |
|---|---|
| A guard cleared a flood if it was inside the value, or if the rule stated `covers` | [fixed](../bugs/alarms/guards-and-blanks-that-were-not-tried.md) |
| A text and its thresholds, changed together to another unit, gave a false all-clear and a false page | [fixed](../bugs/alarms/levels-of-another-measure.md) |
| A blank limit under a rule's thresholds left a gauge unwatched, and the load named nobody | [fixed](../bugs/alarms/guards-and-blanks-that-were-not-tried.md) |
| A rule could be lowered past the filter of a rounded value, and then cleared | [fixed](../bugs/alarms/levels-of-another-measure.md) |
| An empty cell in a column of notes gave an all-clear, or held one up | [fixed](../bugs/alarms/guards-and-blanks-that-were-not-tried.md) |
| A guard that fails low clears a rule whose value is a count | open, as part of `low-guard-clears` |

## The upgrade

Five rules had ten alarms open when `9ef89c69` was stopped. Four rules went on, cleared, and told the next flood.
The fifth had a threshold of 0 over `WHERE mm > 5`. As the changelog says, it no longer clears until it is set again. So its next flood paged nobody. The alarm said why, but the upgrade itself said nothing.

## The changed tests

These were read against the diff, and not run on the old code.

| change | verdict |
|---|---|
| `verify/submissions.py` | The old check demanded the window that paged falsely. The new one still demands it wherever no earlier report covers the time. It allows that window too, so only the story shows the false page |
| The stand-ins for `Gathering.of` | As strict |
| The flood below zero | Stricter. A mirrored subscript with no floor used to clear and no longer does, which the changelog states |
| Three rules for low levels that now say `worst = lowest` | Outdated by a decision, with the same assertions. Such a stored rule stops clearing, which the changelog states |
| `test_a_night_of_alarms`, and the slow all-clear that was expected to fail | As strict, and stricter |
| The swarm's model gave `covers = true` to each rule that the product's own analysis doubted | Weaker, since a wrong analysis would excuse itself. It was undone |

No file of tests on alarms was deleted.

## Not tried

Receivers and the summaries of floods were only read. Rehearsals were not checked, and of the ten desk rules only the fifth's form was run.
From reading, three leads remain. A guard in the `FILTER` of a subquery or an input still counts as part of the value. A filter behind a cast or a join of subqueries is not seen. A load that blanks one limit and fills another has as many empty cells as before.
