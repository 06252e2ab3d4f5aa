# A write that the flash confirmed and did not keep can make overwritten readings pass for a pause

**How it showed.** An independent check put back a record of the lap before, as a lost write would leave it, and let the
log go round. While that record was the next to be overwritten, the lap that followed it passed for a pause, so a summary
would not have excluded the source. No fault of the emulator loses a write once it has been synced.

**Found by.** An independent check.

**Cause.** Such a record is known by [being older than the oldest](corrupt-record-wrong-total.md). When it is itself the
oldest, the flash holds just what a true pause after that record would leave.

**Fix.** A record's CRC is masked by the number of its lap, modulo 256. A boot learns the lap from the newest record, and
a record of another lap than its place calls for counts as damaged. The older rule stays, for the lap in which the numbers repeat.
Cells that lost 256 writes in a row passed both, for one sample. So a gap as long as 128 laps at the table's highest rate never passes for a pause.

**Test.** `tests/node/test_log.py::test_nor_does_one_that_is_itself_the_next_to_be_overwritten`,
`tests/node/test_log.py::test_nor_do_cells_that_keep_no_write_lap_after_lap`, `::test_nor_do_they_when_the_number_of_their_lap_comes_round`

**Cost.** The format of the flash changes, but not the size of a record. At boot, when any lap may be found, random damage
passes the check once in 2^24 times instead of 2^32. Readings that are sent still have all 32 bits. A true pause of so many laps is named as a hole that may have held readings.

**Independent check.** 66 logs of 2 to 33 records, with reboots, torn writes, rollbacks and wipes, some for more than 256 laps, hid no saved reading, and 38 small meshes were exact. No damage to one byte passes for another lap. Readings were hidden only with extra ticks and boots forced into one millisecond, and a sensor's timer never ticks twice in one (`tests/emulator/test_sensor.py::test_no_two_ticks_share_a_millisecond`). One tick among boots does no harm (`tests/node/test_log.py::test_boots_in_the_millisecond_of_a_tick_hide_no_reading`). A scenario that gives a node two readings at one `ts` is refused.

**The manual** went on saying that 256 lost writes pass for a pause (`lost-writes-pass-for-a-pause`). The last test above is that very case, so the sentence was out of date.
