# A change that came while the base was reading its past lost a dead gauge's slices

**How it showed.** A gauge was destroyed in mid-window. Two nodes were then moved, seven minutes apart, while a slow [reload](../../decisions/reload.md) went on. The report had gaps for time of which the base had stored that gauge's slices. After one new text during a reload, it left the gauge out whole.

**Found by.** Following a lead in [the design](../../decisions/inheritance.md).

**Cause.** A start planned only the texts that had run just before, and took those to have inherited all. One that lived only during a reload had not. And during a reload nothing was handed to a new text at all.

**Fix.** The store notes the newest text up to which all have inherited and been saved, and a start goes back that far. Evidence is handed on in every round, also during a reload.

**Test.** `tests/stories/test_inheritance.py::test_slices_outlast_two_changes_of_the_fleet_while_the_base_is_still_reading_its_past`, and the one after it.

**Cost.** One small commit after each change of the queries. The first start after an upgrade plans every text that has had a part in a window under way.
