# Ctrl-C on `query once` cancelled the same question of another operator

**How it showed.** Two operators asked the same about the same span. One gave up, and the other got no answer.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Equal questions are one, so that asking is safe to repeat.

**Fix.** A question may name its `asker`, which is part of what must be equal. `query once` makes up a name each time.

**Test.** `tests/serve/test_client.py::test_ctrl_c_does_not_cancel_the_same_question_of_another`

**Cost.** Each of the two counts against the eight that may wait, and is priced in full, though the second fetches only what the first lacked. A stored question has one more field, which older code cannot read.

**Tried and failed.** Nothing.
