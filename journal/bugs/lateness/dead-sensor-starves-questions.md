# One sensor that was dead from the start kept every question waiting for ever

**How it showed.** A gauge never came up, and a 30-second query read it. A question about the probes was still `waiting` an hour later, with no readings. After eight, new ones were refused.

**Found by.** An independent tester of the core.

**Cause.** Questions were worked on only while no live window waited at all. A node whose links are unknown is given a round, so some window always did, in idle air.
Patience is counted in a question's turns, so it never ran out either.

**Fix.** Questions give way only to windows that lack a source that can be reached. Even then the first has a turn in every minute, with the backlog's share of the air.

**Test.** `tests/stories/test_questions.py::test_a_sensor_that_never_came_up_holds_up_no_question`, and the one after it

**Cost.** In air that is always full, a question takes one turn of the backlog in a minute.
