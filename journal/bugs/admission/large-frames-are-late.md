# Wide readings in very large frames were admitted, and were late

**How it showed.** Six gauges list 32 columns of noise at 20 kbit/s, with no fault. With a payload of 2,047 bytes and six hops, up to 5 of 10 first reports named a source, with 1,500 bytes of RAM or with 32 KB. With 1,024 bytes, 1,500 of RAM and two hops, one did. Every window was completed later.
None was late with payloads of up to 512, nor with three gauges of one column. Each ran with two seeds, on 1, 2, 3 and 6 hops.

**Found by.** An independent check, which suspected the RAM.

**Cause.** Not traced. Probably the timers: each is a multiple of a full frame's time, which is 0.8 s here, and admission prices no waiting.

**Fix.** The mesh uses no payload that takes over a tenth of a second, or 255 bytes if that is more, whatever the radio allows. Its timers and prices follow from that length. The case is then on time on all five seeds.

**Test.** `tests/planner/test_open_prices.py::test_wide_readings_that_are_admitted_on_a_slow_radio_with_large_frames_are_on_time`.

**Cost.** A long packet on such a radio pays a frame's overhead for every 255 bytes. A payload of up to 255 is used as before.

**Tried and failed.** Nothing. A limit on hops times a frame's time would refuse the narrow readings too, which are on time.
