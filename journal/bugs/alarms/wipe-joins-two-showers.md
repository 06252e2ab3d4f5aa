# After a wipe, separate showers raised an alarm

**How it showed.** A rule asked for three windows in a run. Two showers of two, minutes apart, raised it.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [An earlier fix](../store/wipe-forgets-the-start-of-a-flood.md) gives the rule islands of lost windows. The judge took neighbouring findings for neighbouring windows.

**Fix.** A run ends at a lost window that has no finding. If that is judged later, and is unknown, the runs on either side are weighed as one. The swarm's model had the same mistake, and now forbids such a raising.

**Test.** `tests/stories/test_wiped_alarms.py`: `test_two_showers_do_not_make_a_run_because_the_calm_between_was_lost`.

**Cost.** None.
