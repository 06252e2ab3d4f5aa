# A node that lost its flash in a long absence was named after its return

**How it showed.** Six gauges were cut off for about half an hour, and wiped meanwhile. Each was back 27 s before a window ended. That window's first report, 11 s after its end, called it `unreachable`. A reboot in place of the wipe did no harm.

**Found by.** An independent check, on real processes.

**Cause.** The base [writes such a source off](written-off-returns-late.md), and counts on it to speak in the first 10 s of a round. A wiped node has no plan, and so no rounds. It looked for a route every 12 s for 20 minutes, and then only with its plea, every two minutes.

**Fix.** After those 20 minutes it looks once in each half deadline, just as a round of that length ends. That replaces the four solicits of each plea (`net/discovery.py`).

**Test.** `tests/stories/test_wiped_returns.py`.

**Cost.** None for a wiped node, which sends as many frames as before. One that has rebooted, and has its plan but no route, sends up to one more in each round.

**Tried and failed.** Looking every 12 s for good (`f5fa83ac`). The story passed, but a node in a store room then sends 15 frames in two minutes, where `test_a_node_that_is_cut_off_calls_ever_more_rarely` allows four.

## What is left

Where windows make the rounds shorter than half the deadline, the node cannot know that, and its look may come up to 30 s after a round ends. A report or two can still name it. Having the base wait that long would delay every report that names a dead node, and was not tried.
