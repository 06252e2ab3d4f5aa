# A share stayed down for good beside a healthy, free machine

**How it showed.** Two machines were lost, and a new one took the share of one. That one returned, and the other share refused it for the rest of the run.

**Found by.** An independent tester of the operator's tools.

**Cause.** An address counted as free only if its share's disk had turned up elsewhere, not if the share had begun new logs elsewhere.

**Fix.** It counts as free in both cases. And the new machine is [no longer taken at once](empty-machine-is-taken-too-soon.md), so one that is only rebooting keeps its logs.

**Test.** `tests/emulator/cluster/test_host.py::test_a_machine_whose_share_has_begun_anew_elsewhere_can_replace_another`

**Cost.** None.

**Tried and failed.** Nothing.
