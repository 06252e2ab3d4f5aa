# A long fetch made a question name a healthy source

**How it showed.** A question about the past ended `incomplete`, and named as `late` a source that it had never asked.

**Found by.** Reading. A test then showed it, with a fetch that was made never to end.

**Cause.** A source is asked one thing at a time, and an old window's need always went first. The question's patience ran meanwhile.

**Fix.** Once half its patience has gone with no news, the question's needs go first, until it has some. Live windows still go before both.

**Test.** `tests/stories/test_questions.py::test_a_long_fetch_for_old_windows_does_not_use_up_a_questions_patience`

**Cost.** A revision can wait for one more answer from each source, every 150 s.
