# A damaged record in a log passed for a pause, so a total lacked its reading and was not provisional

**How it showed.** One bit of a saved reading was flipped in a gauge's flash. The gauge reported the gap as a pause, in which nothing was saved, and
the base did not exclude it.

**Found by.** The audit of `fc189c9`.

**Cause.** `Log.hole_at` skipped a record that failed its checksum, and looked only at whether the next one was a boot.

**Fix.** A hole is a pause only between two intact neighbours. One with a damaged, erased or misplaced record in it counts as a reboot does.

**Test.** `tests/node/test_log.py::test_nor_is_a_damaged_record_even_if_it_is_the_newest`. Two tests beside it catch faults that were planted, and had
survived: an overwritten past that is taken for a pause, and a pause of one sample that leaves no hole.

**Cost.** A source with a damaged record is excluded from the summaries of that window.

**Independent check.** 3,000 logs with random damage, pauses and reboots showed no false pause, and both planted faults are caught. But where a write
to a wrapped log was lost, the intact record of the lap before made a pause of the whole lap. A record that is older than the next to be overwritten
now counts as damaged: `tests/node/test_log.py::test_records_that_lost_writes_have_left_from_the_lap_before_do_not_make_a_pause_of_the_lap`. One case of that [needed the lap as well](lost-write-at-the-oldest-record.md).
