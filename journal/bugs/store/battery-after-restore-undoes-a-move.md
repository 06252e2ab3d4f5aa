# A new battery after a restore undid a confirmed move

**How it showed.** Node 4 was moved after a backup. On the restored base a battery was recorded for it before the gateway had connected. The move never came back, and the gateway's copy was then replaced.

**Found by.** An independent check.

**Cause.** A change holds a node's whole state, and any later change of that node overruled a lost one.

**Fix.** A change speaks only of what differs from the state before it in its own history: the place, each column, the battery, the retirement. Of each, the latest word counts (`service/lost_fleet.py`).

**Test.** `tests/service/test_lost_fleet.py::test_a_new_battery_says_nothing_of_where_a_node_is`, and the two tests after it.

**Cost.** None.

**Tried and failed.** The first version took the state before a gateway's first change from the store's own earlier changes. After two restores, a battery from the second history then undid a move from the first. The deposit now says how many changes it has left out, and only so many are taken.
