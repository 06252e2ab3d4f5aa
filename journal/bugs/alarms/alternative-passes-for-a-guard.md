# An alternative to the flood passed for a guard

**Found by.** The saved trial 30215, after guards were made to hold an alarm.

**How it showed.** The rule was `mm > 3.5 AND (flow > 1200 OR celsius < -3.5)`. The flow fell, but the place stayed unknown, as a lower temperature would match. So the flood that came two minutes later paged nobody.

**Cause.** Any column that is tested only for being low was tried lower, as a guard that may hide a flood.

**Fix.** A low test that stands alone on one side of an `OR` is a hazard of its own, if the other side tests a column of the flood that is tested nowhere else. `mm > 8 AND (saturation <= 100 OR mm > 50)` is still a guard.

**Not chosen.** To give the trial's rule `covers = true`, which would have excused the trial. To keep the readings that raised the alarm, and ask whether that column was low in them, would need no rule on forms, but they are not stored.

**Test.** That trial, and the last of `tests/stories/test_hidden_floods.py`.

**Cost.** In a rule with no `value`, `flag < 1 OR verified > 0` is not taken for a guard.
