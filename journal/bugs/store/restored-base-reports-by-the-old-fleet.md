# A restored base bound its windows to the old fleet before a gateway had spoken

**How it showed.** A lost move came back dated at a table that had been loaded meanwhile (`returned-change-waits-for-a-later`). It took less than that: if no gateway came within one deadline, every window since the backup had its first report, and kept the old fleet for good.

**Found by.** An independent check, and the second way by reading.

**Cause.** The base knew that it came from a backup, and still went on as if it had the whole fleet.

**Fix.** If no log has survived, and the backup had ever heard its mesh, the base opens no window until a gateway has shown its deposit. Meanwhile it refuses to load a table, to stop a query, or to change any node but a gateway or a battery. It says why.

**Test.** `tests/service/test_lost_fleet.py::test_no_window_is_reported_by_the_old_fleet_however_late_the_gateway_comes`, and the one after it

**Cost.** With no gateway, such a base makes no reports, and refuses those changes. The reports would have named every source. A disk that goes back by a snapshot [cannot be helped](../../decisions/lost-store.md#what-no-design-can-do).

**Tried and failed.** To put the lost change below the later versions was worked through again. It would change the indices of nodes that were added since.
