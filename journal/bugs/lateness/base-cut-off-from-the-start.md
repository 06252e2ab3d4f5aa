# A base that has never heard anyone ends no question, and calls its sources late

**How it showed.** With the base cut off from the start, a question stayed `waiting` for ever, and each report named its sources as `late`.

**Found by.** An independent tester of queries and questions.

**Cause.** With no survey there is nothing to schedule, so the base's step ended before it came to the questions, whose patience is counted there. And with no links known, none could be seen to fail.

**Fix.** Without a survey, questions are still worked on: at once if three roll calls in a row have brought no frame, and otherwise once a minute. Those unanswered calls also make every source `unreachable`.

**Test.** `tests/stories/test_questions.py::test_a_base_that_has_never_heard_anyone_ends_a_question_and_calls_its_sources_unreachable`

**Cost.** None. Nothing else goes over the air.

**Tried and failed.** Nothing.
