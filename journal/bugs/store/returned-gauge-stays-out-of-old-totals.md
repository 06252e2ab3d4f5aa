# A gauge that had returned stayed out of the outage's totals

**Found by.** An independent check.

**How it showed.** A gauge and its two probes were cut off for 80 minutes, and one probe died meanwhile. After the return, most of the outage's summaries still excluded the gauge and called it `unreachable`, for good.

**Cause.** A revision names nobody new until that source is found to be cut off. Until then it names the gauge again, and has nothing new to say. The finding woke the windows once, and two kinds missed it:
a window that was being answered just then, since news in that state was dropped, and one of over an hour ago, which went straight back to the store to await the dead probe.

**Fix.** News during an answer is kept, and the window is judged again. An old window whose report names a source that is back, in place of one that it waits for, stays in memory until the finding comes. After five minutes the silent source is named without it.

**Not chosen.** To name the silent probe at once, since it had been cut off with the gauge. When all three return, it is only a few seconds behind, and the revision would name a reachable source.

**Test.** `tests/stories/test_returns_without_a_partner.py`.

**Cost.** Such a slice of old windows can hold up the next for five minutes.
