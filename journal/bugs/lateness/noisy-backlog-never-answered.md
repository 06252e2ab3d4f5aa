# A piece of an answer was cut by its number of values, so noisy readings fitted no small queue or packet

**How it showed.** A gauge with noisy values and uneven times slept for an hour, on nodes with 2 KB of RAM or frames of 20 bytes. Its rows never came.

**Found by.** The audit of `fc189c9`.

**Cause.** A piece could have 256 values, however many bits they took, and an answer's size took no account of the frame's.

**Fix.** A piece is cut until its code fits an answer, and an answer is a quarter of the queue and of the longest packet at most. With the fact that
ends it, it fills about half of either.

**Test.** `tests/stories/test_long_answers.py::test_noisy_readings_at_uneven_times_come_through_small_queues_and_small_frames`

**Cost.** Such a backlog takes more requests, and each piece pays for a span and a first value.

**Independent check.** Over 100 backlogs with up to 32 noisy columns, 1,280 bytes of RAM, frames of 16 bytes and dozens of reboots all came through.
