# Gateways that had been retired could vouch for a removed user after a restore

**How it showed.** Two of three gateways were retired while cut off, and a user was then removed. After a restore
those two connected first, and the user could change things until node 0 did.

**Found by.** It was the stated limit `retired-gateways-vouch`.

**Cause.** Any quorum of the old store's gateways could vouch. But a removal is also saved by all that is left of an
earlier fleet, which may be no quorum of it.

**Fix.** What is left always includes node 0, which cannot be retired. So a store that is known to be old waits for
node 0 as well as for a quorum.

**Test.** `tests/service/changes/test_quorums.py::test_most_of_a_fleet_vouches_for_nobody_once_it_is_retired`

**Cost.** After a restore without `--keep-users`, named users are shut out for as long as node 0 is away. The owner's
token works.

**What is left.** A snapshot looks like a restart. To wait for node 0 after every restart would keep all named users
from changing anything whenever it is down, so the limit stays for snapshots and `--keep-users`.
