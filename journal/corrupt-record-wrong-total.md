# A damaged record in a log passed for a pause, so a total lacked its reading and was not provisional

**How it showed.** One bit of a saved reading was flipped in a gauge's flash. The gauge reported the gap as a pause, in which nothing was saved, and
the base did not exclude it.

**Cause.** `Log.hole_at` skipped a record that failed its checksum, and looked only at whether the next one was a boot.

**Fix.** A hole is a pause only between two intact neighbours. One with a damaged, erased or misplaced record in it counts as a reboot does.

**Test.** `tests/node/test_log.py::test_nor_is_a_damaged_record_even_if_it_is_the_newest`. Two tests beside it catch faults that were planted, and had
survived: an overwritten past that is taken for a pause, and a pause of one sample that leaves no hole.

**Cost.** A source with a damaged record is excluded from the summaries of that window.
