# A question hid its doubtful stamps

**How it showed.** Gauges had dated two hours of readings after a reboot out of reach. The export said that some stamps were seconds out. A question about that time was complete, with no word of it.

**Found by.** An independent check.

**Cause.** Reports and exports read the table of doubts, and questions never did.

**Fix.** A question has `doubtful_time`, and `query once` prints it. It is read when the question is, so earlier questions have it too.

**Test.** `tests/stories/test_doubtful_questions.py`.

**Cost.** One parse of the question's text for each request, in a mesh that has any doubt.
