# A client that applied the rule on follows discarded every stand-in

**How it showed.** A mirror ended without the windows that had been fetched for it.

**Found by.** An independent check of the fixes.

**Cause.** No report follows a stand-in, and nothing marked one.

**Fix.** Each has `stand_in`, and the rule spares those. A program that discards by the old rule must be changed: the changelog has the step.

**Test.** `tests/serve/test_arrears.py::test_no_page_is_empty_while_a_report_is_being_made_for_it`

**Cost.** One more field, and a step for such programs.

**Tried and failed.** To chain the stand-ins, with the first new report after the last of them, would hide the loss from a client that was caught up. A `follows` for each reader would give one number two texts.
