# A restart planned an ended text again for each of its open windows

**How it showed.** A gauge was dead for 43 minutes under 12 queries, a table was loaded, and the base restarted. Its loop then stood still for over 80 s.

**Found by.** An independent tester of the core.

**Cause.** The catalog holds entries weakly, and planned a text whenever nobody held its entry. The reload asked for one for each report, in each piece. So did each report of a query that had an open alarm from an earlier text.

**Fix.** The catalog keeps its last thousand plans, for every caller. The reload holds the entries, and plans at most one text in a piece.

**Test.** `tests/base/results/test_reload.py::test_an_ended_text_is_planned_once_for_all_its_open_windows_and_no_two_in_one_step`

**Cost.** The memory of those plans. A slice that comes down from the shelf still has all its ended texts planned in one turn, once.

**Tried and failed.** Nothing.
