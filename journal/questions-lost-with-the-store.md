# Questions about the past, and their answers, were lost with the store

**How it showed.** In an independent check, confirmed questions got 404 after a rollback or a wipe of the base.

**Cause.** The emulator's copy held only queries and lookup tables.

**Fix.** It holds the questions too, each with its answer before that is shown. They come back under their ids, and unfinished ones go on.

**Test.** `tests/stories/test_repeated_orders.py::test_questions_about_the_past_come_back_as_they_were_and_an_unfinished_one_goes_on`

**Cost.** Each answer is also kept in `resume.log`, and in the emulator's memory. Asking and cancelling are confirmed one poll later.
