# A restart put off the alarm of a slow dead sensor, or cleared it

**How it showed.** A gauge that samples every five minutes died. Two restarts put its alarm off by 26 minutes, and so did two changes of the fleet. After its node had been cut off, `status` called it `ok` beside the open alarm.

**Found by.** An independent check, on real processes. The test of the fix then showed that a restart soon after the raising cleared the alarm.

**Cause.** The time with no reading was only in memory. And a node's word that all is well, which each new base asks for, passed for a reading at that moment. It means only that there was one in the last six periods.

**Fix.** Once a sensor has skipped a sample, that time is kept in the store, and the next base counts on. Only a real reading ends it. A node's word clears the alarm only from three periods after the raising, and `status` goes by the same proof.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_base_that_begins_anew_goes_on_counting_a_sensors_skipped_samples`, the one before it and the one after.

**Cost.** A revived sensor that is dormant may be cleared one hourly word later. Each restart still costs the rounds that no base saw, and up to a period if no sample had been skipped yet.
A sensor that skipped two samples, and read just in those rounds, can be in alarm until its next. Sound sensors cost no write. No frame changes.
