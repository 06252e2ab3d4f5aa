# Machines that return at each other's addresses are both wiped

**How it showed.** Two machines of a cluster lost power together, and came back with their addresses swapped, or with new ones. All their nodes booted with empty flash, though both disks were whole.

**Found by.** An independent tester of the operator's tools, by reading the code.

**Cause.** A share went to its old address, or to the first new one, and began new logs if its own were not there.

**Fix.** No logs are begun on a disk that has another share's. And a lost share looks for its own on every free machine, not only on those that may replace it.

**Test.** `tests/emulator/cluster/test_host.py::test_machines_that_return_at_other_addresses_keep_their_logs`

**Cost.** While a share is lost, it starts one actor a second on a free machine, and warns once of each that lacks its logs. An empty machine at a new address is still taken for a replacement at once.

**Tried and failed.** Nothing.

**A second hole.** An independent check swapped two machines and replaced one disk, and both were still wiped: a share tried its old address first, and began new logs on the empty disk there.
Now a share that has several free machines searches them all before it begins any logs. An address whose disk has turned up elsewhere counts as new, or the other share would have nowhere to go.
The test is `test_an_empty_disk_at_its_old_address_does_not_cost_a_share_its_logs`. A wipe now waits a second or more for each free machine, and for a frozen one until Ray gives it up.
An empty machine that returns before the one with the logs was still taken, which was [mended later](empty-machine-is-taken-too-soon.md).
