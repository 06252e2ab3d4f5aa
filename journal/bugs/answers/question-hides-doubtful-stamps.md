# A question, and a file for FEWS, hid doubtful stamps

**How it showed.** Gauges had dated two hours of readings after a reboot out of reach. The export said that some stamps were seconds out. A question about that time was complete, with no word of it, and PI-XML gave those readings flag 0.

**Found by.** An independent check.

**Cause.** Reports and exports read the table of doubts, and questions never did. The PI writer passed over the export's column of doubts.

**Fix.** A question has `doubtful_time`, and `query once` prints it. It is read when the question is, so earlier questions have it too. PI-XML has FEWS's flags 3 and 4, for doubtful values.

**Test.** `tests/stories/test_doubtful_questions.py`.

**Cost.** One parse of the question's text for each request, in a mesh that has any doubt.
