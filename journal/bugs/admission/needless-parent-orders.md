# Parent orders that nobody needed took the air of late windows

**How it showed.** In trials 120 and 940012, 540 reminders went out during a wave after a restart, and 486 of them came back as urgent. Dispatches took 30 to 50% of the base's air.

**Found by.** The audit of `fc189c9`.

**Cause.** A restarted base reminded every node of its parent. Any broken link made all the orders that had crossed it in the last minute owed again, delivered or not. And one orphan made every owed parent urgent.

**Fix.** Only an orphan is served at once. Parents that merely improve the tree go in lots, each when the one before has been answered, and only one in a round while a crowd is lacking. An answered order is
never owed again. The store holds who has yet to answer, and a restarted base reminds only those, unless the store may be an old copy.

**Test.** `tests/stories/test_tree.py::test_a_base_that_restarts_reminds_nobody_who_has_answered`, and in `tests/base/test_scheduler.py`,
`test_parents_that_can_wait_go_in_lots_and_yield_to_a_lacking_crowd` and `test_an_orphan_is_served_during_the_wave_and_takes_no_others_along`

**Cost.** A whole new tree for 900 nodes takes about three rounds to lay, not one. After a store is put back by less than 3 minutes, the base may be wrong about the parents that changed in that time, until one fails.
[lost-parent-order](../lateness/lost-parent-order.md) has the measurements of both mends.
