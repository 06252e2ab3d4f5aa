# Machines that return at each other's addresses are both wiped

**How it showed.** Two machines of a cluster lost power together, and came back with their addresses swapped, or with new ones. All their nodes booted with empty flash, though both disks were whole.

**Found by.** An independent tester of the operator's tools, by reading the code.

**Cause.** A share went to its old address, or to the first new one, and began new logs if its own were not there.

**Fix.** No logs are begun on a disk that has another share's. And a lost share looks for its own on every free machine, not only on those that may replace it.

**Test.** `tests/emulator/cluster/test_host.py::test_machines_that_return_at_other_addresses_keep_their_logs`

**Cost.** While a share is lost, it starts one actor a second on a free machine, and warns once of each that lacks its logs. An empty machine at a new address is still taken for a replacement at once.

**Tried and failed.** Nothing.
