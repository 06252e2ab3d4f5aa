# A new battery and then a new HAVING cost a long total its earlier panes

**How it showed.** Ten hours into a total of 25, a relay's battery was recorded, and the threshold in `HAVING` was changed at once. Every gauge was named as a `hole`, and lacked for good what its log no longer held.

**Found by.** An independent check.

**Cause.** A new text kept the old one's panes only if their blocks were equal, and a block carries the fleet's version.

**Fix.** Evidence passes [by what a block means to each source](../../decisions/inheritance.md), after any change of text, table or fleet.

**Test.** `tests/stories/test_inheritance.py::test_panes_outlast_a_new_having_after_another_tables_node_has_left`, and the test after it

**Cost.** The evidence of the windows that are under way is stored once more at each such change. That work is done on the base's loop, and was not timed on a large mesh.

**Tried and failed.** Nothing.
