# A machine that came back at a new address was never used again after its next outage

**How it showed.** It rebooted with its disk and another address, and ran its nodes. After a second power cut they stayed down for the rest of the run, and their logs were not fetched.

**Found by.** An independent tester of the operator's tools.

**Cause.** A share's home changed only with its disk. The new address then counted as a bystander.

**Fix.** The home is wherever the share was last opened, and the note of its whereabouts follows.

**Test.** `tests/emulator/cluster/test_host.py::test_a_machine_that_has_come_back_at_a_new_address_is_waited_for_there`

**Cost.** None.
