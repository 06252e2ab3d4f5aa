# Wide readings in very large frames are admitted, and are late

**How it showed.** Six gauges list 32 columns of noise at 20 kbit/s, with no fault. With a payload of 2,047 bytes and six hops, up to 5 of 10 first reports named a source, with 1,500 bytes of RAM or with 32 KB. With 1,024 bytes, 1,500 of RAM and two hops, one did. Every window was completed later.
None was late with payloads of up to 512, nor with three gauges of one column. Each ran with two seeds, on 1, 2, 3 and 6 hops.

**Found by.** An independent check, which suspected the RAM.

**Cause.** Not traced. Probably the timers: each is a multiple of a full frame's time, which is 0.8 s here, and admission prices no waiting.

**Fix.** None. **Still open.**

**Test.** `tests/planner/test_open_prices.py::test_wide_readings_that_are_admitted_on_a_slow_radio_with_large_frames_are_on_time`, an expected failure.

**Cost.** None, as it is open.

**Tried and failed.** No fix was tried. A limit on hops times a frame's time would refuse the narrow readings too, which are on time.
