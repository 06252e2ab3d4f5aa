# `standby lost` could leave one machine as the only voter

**How it showed.** b had been declared lost. c went down, and came back for a moment while it was being declared lost too. It was removed by its own vote, and a then confirmed changes alone.

**Found by.** An independent check of the operator's tools.

**Cause.** The command took any quorum for one of the two machines that were to remain.

**Fix.** It removes a member only if both others are voters.

**Test.** `tests/standby/test_member.py::test_a_machine_is_not_given_up_if_that_would_leave_one_voter`

**Cost.** None.
