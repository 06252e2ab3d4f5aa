# `standby status` exited with 0 while a member was cut off

**How it showed.** A firewall closed c's port for peers. All three were said to vote, and the loss of a then stopped the service.

**Found by.** An independent check, on real processes.

**Cause.** It asked each member only for its local status.

**Fix.** Each member must commit a write, have no alarm, and be connected to both others by etcd's own metrics. Some base must be active. Each standby must say that it could take over, and be dialled by the active base's gateways.

**Test.** `tests/standby/test_survey.py`, and `tests/standby/test_handover.py::test_a_standby_is_well_only_if_it_could_go_on_with_every_gateway`

**Cost.** A deployment with a gateway on a serial port no longer gets exit code 0, since that machine cannot be lost.

**Tried and failed.** Nothing.
