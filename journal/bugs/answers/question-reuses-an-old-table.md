# A question that was asked after a table had changed was answered from the old table

**How it showed.** A question waited for a sleeping gauge. The operator corrected a table of limits and asked the same again. The answer was complete, with no rows, and should have had two.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The same text and span were taken for a repeat of the unfinished question, whatever its tables.

**Fix.** It is a repeat only if the tables are the same too.

**Test.** `tests/serve/routes/test_past.py::test_the_same_question_sees_a_table_that_has_changed_since_it_was_first_asked`

**Cost.** A retry that crosses a change of any table makes a second question.
