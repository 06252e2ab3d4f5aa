# A question with two blocks asked a source with a hole until its patience ran out, and called it `late`

**How it showed.** A gauge had crashed for 20 s. A `UNION` over that span took 309 s, with every other question behind it, and named the wrong cause.

**Found by.** An independent tester of the core.

**Cause.** The source was asked with the band of one block, but [was let off](../answers/question-calls-hole-late.md) only when its answer failed the predicates of all.

**Fix.** That rule is deleted. A source with a hole is asked with no band, as for a live window.

**Test.** `tests/stories/test_questions.py::test_a_question_with_two_blocks_names_a_hole_as_soon`

**Cost.** It sends all its readings of the span. A question's price already assumed that.
