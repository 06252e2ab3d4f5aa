# An idle machine turned the reboot of another into a wipe

**How it showed.** A third machine joined while all was well. When a working one lost power for a few seconds, its nodes
moved at once, with empty flash.

**Found by.** The audit of `fc189c9`.

**Cause.** Any machine without a share counted as a replacement.

**Fix.** A replacement is a machine whose address was first seen after the lost one last answered. The medium looks at the
cluster's addresses once a second.

**Test.** `tests/emulator/cluster/test_host.py::test_a_machine_that_stood_idle_does_not_replace_one_that_reboots`

**Cost.** A spare that has already joined never takes over, so a share whose machine is gone for good stays down until a new
address joins.

**Independent check.** The test fails if bystanders count as replacements. Reading found nothing more.
