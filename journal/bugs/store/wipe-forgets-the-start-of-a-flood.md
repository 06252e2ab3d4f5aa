# A wipe forgot the matches that had yet to count towards an alarm

**How it showed.** A rule asked for four matching windows. Three matched before a wipe and two were learnt after it, and no alarm was raised. So it was in `a52fd728`.

**Found by.** An independent check of the fixes.

**Cause.** The rule's findings went with the store, and windows that had been final were not judged again.

**Fix.** The `raise_after` - 1 windows on each side of an open one, and before the first new one, get stand-ins unasked. The rule judges those.

**Test.** `tests/stories/test_wiped_readers.py::test_matches_from_before_the_wipe_still_count_towards_an_alarm`

**Cost.** A few more windows are fetched. If a source is away meanwhile, they come afresh to every reader on its return (`wipe-repeats-a-window`).
At first the rule [joined two showers](../alarms/wipe-joins-two-showers.md), and a group [kept to one text](../alarms/wipe-forgets-another-texts-matches.md).

**Tried and failed.** Nothing.

The saved trial 5000018 then crashed the swarm's checker of alarms, which saw no stand-ins, and so not the window in which an alarm began. It now takes them in their turn, under the same demands.

**It is open again,** as `wipe-restarts-raise-after`. The fix and its test went with the stand-ins, in `0b135d00`. The test is back in `tests/stories/test_wiped_alarms.py`, and is expected to fail.
