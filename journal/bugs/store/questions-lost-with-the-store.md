# Questions about the past, and their answers, were lost with the store

**How it showed.** In an independent check, confirmed questions got 404 after a rollback or a wipe of the base.

**Found by.** An independent check.

**Cause.** The emulator's copy held only queries and lookup tables.

**Fix.** It holds the questions too, as they were asked or cancelled. They come back under their ids. An answer that the store has lost is fetched again, if the batteries can
still last the season; if not, the question fails with that reason.

**Test.** `tests/stories/test_repeated_orders.py::test_questions_about_the_past_come_back_as_they_were_and_an_unfinished_one_goes_on`, and the two after it

**Cost.** A lost answer is paid for twice, and [may come back incomplete](lost-store-takes-back-complete-windows.md). A new question waits its turn behind them.
Asking and cancelling are confirmed one poll later.

**Tried and failed.** The copy first held the answers as well. A wiped base then showed readings, and who had been down, without having heard a frame.

**Independent check.** It found that the answers came back for free, which is mended. Random questions among stacked wipes, rollbacks and full disks all came back and were answered.
A second check lost twelve answered questions, each over another version of a table, to a wipe or a rollback and then a crash. All came back with the same rows. But while eight or more waited to be fetched again, a new question was refused. They no longer count towards that limit
(`test_answers_that_are_being_fetched_again_leave_room_for_a_new_question`).
