# Sound gauges that sample once a minute were in alarm as dead sensors

**How it showed.** Under a total of ten minutes, `mesh.dead_sensor` was raised for all eight gauges, though every window was complete.

**Found by.** An independent check, on real processes.

**Cause.** Such a source speaks only in the round of 30 s that ends its window. That round had no sample, which passed for a skipped one.

**Fix.** A span with no reading counts only once it is longer than the table's period. Spans that touch are joined.

**Test.** `tests/stories/test_slow_sensors.py`.

**Cost.** A slow sensor that dies under a long total may show only after a whole window without a reading.
