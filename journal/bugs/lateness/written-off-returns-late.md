# A source that had been away for over 22 minutes was named by the first report after its return

**How it showed.** `meshjoin swarm --odd`, seeds 135 and 952011. In a story, a district that was cut off for 25 minutes was late at each of four moments of return, once in two windows.

**Found by.** Drawn trials.

**Cause.** Such a source is GONE, and is counted on to speak for itself. But the report went out as soon as the others' wave was in, which can be within a second. And the source did not always speak.
A district tried the way out in every second round at best, and only the way that had failed first. A node that had started again while it slept had no neighbours, and called once a minute.

**Fix.** While any node is GONE, a report that would name a source waits for the first 10 s of the round, and for longer if a node has come back. A node at a district's edge tries each failed neighbour
briefly in each round, in place of one ever more rarely. A node with no route calls once for each batch.

**Test.** In `tests/stories/test_silent_returns.py`, `test_a_district_that_was_written_off_is_in_the_first_report_after_its_return` and the one after it. Both seeds are saved trials.

**Cost.** While a source is GONE, reports that name it come 10 s after their window, not 1 s. In the story, a node at the edge of the district spends 13 mJ in a round, where it spent 5 to 12. The rest of the mesh spends nothing.

**Tried and failed.** Probing such a source in each round was not tried again: [a dead gauge then costs 40% more](hourly-source-written-off.md).
