# Under a deadline of a few seconds, incomplete windows were never revised

**How it showed.** With a deadline of 5 s, a probe slept for two minutes. Its windows still named it 840 s after its return.

**Found by.** The audit of `fc189c9`.

**Cause.** The base asks nothing in the last 2 s of a round, and such a round lasts 2 s. So the backlog never had a turn.

**Fix.** The hush takes a third of a round at most. Deadlines of 2, 3, 4, 5, 6, 8 and 12 s were tried, with the rain going on and with it over.

**Test.** `tests/stories/test_catching_up.py::test_windows_are_revised_under_a_deadline_of_five_seconds`

**Cost.** None. Rounds of 6 s or more are as they were.
