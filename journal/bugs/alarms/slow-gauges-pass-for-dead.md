# Sound gauges that sample once a minute were all in alarm as dead sensors

**How it showed.** Under a total of ten minutes, `mesh.dead_sensor` was raised for every gauge and never cleared, though each window had all its readings.

**Found by.** An independent check, on real processes. The release has it too.

**Cause.** Such a source speaks only in the round in which a window ends. That round had no sample, and no reading was known from before, which passed for three skipped samples.

**Fix.** The base counts only the time that is known to have had no reading, without a break. A source's word that it read earlier in the window counts as a reading.

**Test.** `test_a_slow_gauge_that_speaks_only_as_a_long_window_ends_is_called_dead_only_when_it_is`.

**Cost.** A slow sensor that dies in mid-window may be called dead only at the next window's end. No frame changes.
