# In air that fails in spells, a query runs on that would now be refused

**How it showed.** With 55% loss in spells of 8 s, a query that was admitted on the map stayed in one of three seeds, with no warning. Judged as a new one, it had 83 days of 180.

**Found by.** The author of [the fix before](late-refusal-lost-with-the-store.md).

**Cause.** The second judgement [forgives whatever a passing fault could explain](survey-fault-refuses-query.md). In a survey of 16 s, a spell looks like one.

**Fix.** None yet. It takes a longer survey, or a second one. Refusing would not save the season there: from 600 to 900 s the hottest node drained at a rate of 21 or 22 days in all three seeds, with that query or with only a maximum of the rain.

**Test.** `tests/base/test_judging.py::test_a_query_does_not_run_on_unwarned_in_air_for_which_it_would_be_refused`, an expected failure

**Cost.** None.

**Tried and failed.** Judging by the counts as they are is what that earlier fix replaced: a passing fault then cost a confirmed query.
