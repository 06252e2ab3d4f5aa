# A change that waited for room on the disk was lost if the base crashed

**How it showed.** The base returned from a rollback to a full disk, and then crashed. A confirmed query never came back. The same could happen to a scheduled submission or drop.

**Found by.** The audit of `fc189c9`.

**Cause.** The emulator forgot its orders a second after it had given them, whether or not the base had been able to store them.

**Fix.** The copy of the catalog is never forgotten, and is compared with the store at every start. A scheduled order is kept until the store shows it, and is given once in each life of the base.

**Test.** `tests/stories/test_repeated_orders.py::test_changes_that_wait_for_room_on_the_disk_outlive_the_base`, and `test_scheduled_orders_that_wait_for_room_are_carried_out_once_after_a_pause_and_a_crash`

**Cost.** None.

**Independent check.** Two changes in one millisecond confused the question of whether an order was done. A submission that had changed nothing undid a drop at the next start, and a drop that was scheduled with its submission was lost if a crash came between them. Both are mended: see the last two tests in `tests/stories/test_repeated_orders.py`.
