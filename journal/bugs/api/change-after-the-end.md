# A text that was still being planned as the run ended was confirmed, though the folder was written

**How it showed.** By reading, in an independent check of [planning beside the loop](../answers/parser-hangs-base.md). With
`--keep-serving`, such a request got 201 and changed the store of a finished run.

**Found by.** An independent check.

**Cause.** Only the guard asked whether the run had ended, as the request came in. Planning, and waiting for others'
texts, now lies between that and the commit.

**Fix.** `Backend.change` asks again on the base's loop, and refuses with 409. Questions go through it too.

**Test.** `tests/serve/test_backend.py::test_a_text_that_is_still_being_planned_as_the_run_ends_changes_nothing`

**Cost.** None.

**Independent check.** Reading every route showed that cancelling a question still went round `Backend.change`, which is mended (`tests/serve/test_backend.py::test_nor_does_a_cancellation_that_the_guard_let_in_before_the_end`). Then five live runs ended under a stream of cancellations, questions, pauses, tables, faults and storms. Each stream ended in 409, and the folder had exactly the faults and tables that were confirmed.
