# A child that had rebooted remembered no change of plan, and its wave was read under the old one

**How it showed.** A relay slept through a change of the round from 30 s to 20 s. Its child took the new plan and rebooted. The relay read the child's
relative wave as the next round of the old plan, and a wrong total was called complete.

**Found by.** The audit of `fc189c9`.

**Cause.** The parent's context outlives the child's memory of what it has sent.

**Fix.** A boot begins an era, as a change of the round's length does. Waves are full until no context from before it could be in turn, whatever its
round's length was: see [the argument](../../../docs/protocol.md#why-a-relative-wave-is-never-misread).

**Test.** `tests/stories/test_relative_waves.py::test_nor_if_the_child_has_rebooted_and_remembers_no_change`

**Cost.** Five full waves after each reboot, with the default deadline.

**Independent check.** As for [wave-of-another-plan](wave-of-another-plan.md): no wave was misread, and a test fails without the rule.
