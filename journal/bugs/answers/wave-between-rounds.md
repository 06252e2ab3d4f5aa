# A relay closed a round that its plan does not have, and its parent took that for a true round

**How it showed.** Two relays missed a change of the round from 30 s to 20 s. The outer one closed rounds at 400 s and 430 s for a child that had the
new plan. The inner one read the second as the round of 420 s, and vouched for the gauge with no results.

**Found by.** The audit of `fc189c9`.

**Cause.** A relative wave's number is its end divided by the round's length, which rounds down.

**Fix.** Only a round that the plan has is sent as a relative wave: see [the argument](../../../docs/protocol.md#why-a-relative-wave-is-never-misread).

**Test.** `tests/stories/test_relative_waves.py::test_a_round_that_a_relay_closes_for_a_child_of_another_plan_is_not_taken_for_its_own`

**Cost.** A few full waves, from a relay that has missed a change of plan.

**Independent check.** As for [wave-of-another-plan](wave-of-another-plan.md): no wave was misread, and a test fails without the rule.
