# Short stalls put every deadline off for ever

**How it showed.** A probe was dead, and the base was stopped for 2.5 s in every 30. No report came for 196 s.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** A timer that was over a second late counted as the base's return, from which every waiting window got a whole new minute. A base whose own turns take over a second did that to itself, which may be why [10,000 nodes](../../decisions/ten-thousand-processes.md) never recovered. That run has not been repeated.

**Fix.** `Stalls` remembers the spans. A deadline is put off by the parts, after the window's end, of the three longest. Time in which the store takes no commit is one stall.

**Test.** `tests/stories/test_stalls.py`, also with a base that runs for 0.1 s in every 4 or 15.

**Cost.** After a long stall, a window has only the time that it had left, so it may name a source that another minute would have brought.

**Tried and failed.** Two rules were rejected on paper. Adding up all stalls makes a base that runs for a fortieth of the time take 40 minutes. Counting only the longest leaves no time at all after two long pauses in a row.
